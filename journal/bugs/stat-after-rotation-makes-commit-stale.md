# A stat between two remote rotations makes a commit fail

**Found by** a model that ran the tests in an emulated guest, where the cache of names expired in the middle of a test. Release 0.3.0 has it too.

**Symptom.** A job edits `model`. Another host twice renames `model` to `backup` and creates a new `model`. If a call on the job's host has looked
up `model` after the first rotation, the job's flush gives `ESTALE`, and there is no draft. Without that lookup, it commits to the newest `model`.

**Cause.** The lookup shows that the open file has moved, so the name must lead to the new file. That ends the binding by which
`NameBindings::get_commit_name` finds the target for a file that is removed later.

**Open.** Falling back on the name of the open is unsafe: local programs can have saved under that name since, and the commit
would replace their file. It needs a second kind of binding, which every local change of that name ends.

**Failed attempt.** The open file kept that name as a fallback, which each local change, writable open or lock ended. A model that tested it showed two silent
losses, so it was undone. A writable open during such a commit ended the fallback too late, and the two local writers overwrote each other in 29 of 30 rounds. With
`visibility=open`, the commit of a rotated file that this host had removed replaced the new `model`.

**Test.** `test_commit_after_remote_rotations_goes_to_the_opened_name[model]`, an expected failure. The case with `backup` replaces a test that
called `stat` on both names, and passed only if it took less than a second.

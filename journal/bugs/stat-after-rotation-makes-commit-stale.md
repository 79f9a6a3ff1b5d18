# A stat between two remote rotations made a commit fail

**Found by** a model that ran the tests in an emulated guest, where the cache of names expired in the middle of a test. Release 0.3.0 has it too.

**Symptom.** A job edits `model`. Another host twice renames `model` to `backup` and creates a new `model`. If a call on the job's host has looked
up `model` after the first rotation, the job's flush gives `ESTALE`, and there is no draft. Without that lookup, it commits to the newest `model`.

**Cause.** The lookup shows that the open file has moved, so the name must lead to the new file. That ends the binding by which
`NameBindings::get_commit_name` finds the target for a file that is removed later.

**Fix.** The open file keeps that name as a *fallback name* (`NameTable`), which no lookup uses. Local programs can save under that name meanwhile, and the commit
must not replace their file. So each local creation, removal or rename of the name ends the fallback, and so does an open of it for writing. A lock request on the old
file ends it too, since that lock does not guard the new one. The flush then gives `ESTALE`, as before.

**Tests.** `test_commit_after_remote_rotations_goes_to_the_opened_name` and `test_old_descriptor_does_not_replace_a_later_local_change_of_its_name`.

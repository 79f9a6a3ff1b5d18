# `conflict=refuse` missed a rename over a file with a second link

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A successor ran `ln latest best`, and renamed a new checkpoint over `latest`. A hung job's `fsync`
succeeded, and overwrote `best`.

**Cause.** The commit compared only the head. A rename over the file was noticed because it usually removes the inode.

**Fix.** The open file remembers the name of its first writable open, which follows only its own host's renames and
removals. The commit fails if another inode has that name, and is conditional on the entry. That also stops a hung job
after `mv latest best` and a new `latest`.

**Rejected.** The name that the commit falls back on: the next lookup unbinds it.

**Cost.** One more key in a read that the commit already made.

**Mistake.** A model that tested the fix found that a file which was open across a handover from 0.3.0 had no such name,
and so got no draft after a rename over it. The handover now records the name and the policy:
`test_file_that_is_open_across_the_upgrade_keeps_its_conflict_policy`.

**Test.** `test_flush_gives_estale_if_another_file_has_its_name_with_conflict_refuse`,
`test_flush_succeeds_after_its_own_host_has_freed_the_name_with_conflict_refuse`.

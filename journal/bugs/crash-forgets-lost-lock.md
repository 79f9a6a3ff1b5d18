# After a crash of the mount, a former lock holder overwrites the next one (open)

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** A process locked a file, its mount crashed and restarted, and another host locked and changed the file. The first process then
opened it again, and its commit replaced that change. Only its later unlock gave an error.

**Cause.** The new mount does not know which processes had locks, so that open looks like one of a process that takes none.

**Fix.** None was built. The recovery table could keep each holder's process until the RELEASE of its lost handle. To refuse that process's
writable opens would fail a job that reopens and locks again after the crash, so the refusal must depend on another host's commit.

**Test.** `test_lock_that_a_crash_of_the_mount_lost_refuses_a_commit_through_a_new_open` in
`tests/integration/semantics/test_stale_descriptors.py`, an expected failure.

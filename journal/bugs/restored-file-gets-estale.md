# A bind mount of a file has no name after a crash

**Found by.** A model that tested [the recovery of mounted files](crash-detaches-mount-on-file.md) without having written it.

**Symptom.** After a crash, a job wrote through a bind mount of a file, and another host renamed a file over it. The `fsync` gave `ESTALE`,
where it commits without the crash. In 0.3.0 that bind mount did not work at all.

**Cause.** The recovery table has no names, so the commit has none to fall back on.

**Fix.** **Open; no fix was built.**

**Test.** `test_bind_mount_of_a_file_commits_to_its_replacement` in `tests/integration/faults/test_crash_recovery.py`, whose case with a crash
is an expected failure.

# A crash detaches a mount on a file

**Found by.** A model that tested an earlier fix without having written it.

**Symptom.** A local file was bind-mounted on a file of a volume. After a crash and a restart, the job's save overwrote
the covered file, with no error.

**Cause.** The recovery table keeps the node IDs of directories only, so the first lookup gives the file a new one, and
the kernel detaches what is mounted on the old.

**Fix.** **Open; no fix was built.** A file's old node ID must stay invalid, so that descriptors from before the crash
give errors.

**Test.** `test_mount_on_a_file_survives_a_crash` in `tests/integration/faults/test_crash_recovery.py`, an expected
failure.

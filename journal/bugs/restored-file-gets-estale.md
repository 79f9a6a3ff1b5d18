# A bind mount of a file had no name after a crash

**Found by.** A model that tested [the recovery of mounted files](crash-detaches-mount-on-file.md) without having written it.

**Symptom.** After a crash, a job wrote through a bind mount of a file, and another host renamed a file over it. The `fsync` gave `ESTALE`,
where it commits without the crash. In 0.3.0 that bind mount did not work at all.

**Cause.** The recovery table has no names, so the commit had none to fall back on.

**Fix.** `mountinfo` has the path of each bind mount's root. The new process looks those up before it serves requests.

**Cost.** A recovery that restores a file reads `mountinfo` of every process, and etcd for each component of those paths. It misses a container
outside the mount's PID namespace.

**Test.** `test_bind_mount_of_a_file_commits_to_its_replacement` in `tests/integration/faults/test_crash_recovery.py`.

**Still open** if another host had moved a directory above the file, because `mountinfo` then has the old path. A fix needs names in the recovery table, and
was not built. `test_bind_mount_of_a_file_in_a_moved_directory_commits_to_its_replacement` is an expected failure.

# After a handover from 0.3.0, a crash detached mounts on closed files

**Found by.** A model that tested the operator's tools without having written them.

**Symptom.** A container's file mounts were made under 0.3.0, the mount was upgraded, and it later crashed. The mount on a file was detached with
no error, and the bind mount of a file gave `ENOTCONN`.

**Cause.** The new process copied the old one's recovery table, in which 0.3.0 has [no files](crash-detaches-mount-on-file.md), and only a lookup
added one.

**Fix.** If the inherited table has no file, the new process adds each inherited node.

**Cost.** One write to a memory file for each cached file, during the pause of that handover.

**Test.** `test_mounts_of_files_from_the_previous_release_survive_a_crash`, in `make test-upgrade`.

# A directory that another host moved gave ESTALE

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** After another host had moved a directory to another parent, its rename gave `ESTALE` on every attempt. An
open below it did so while any other rename between directories ran on the mount.

**Cause.** The lookup makes the kernel move its entry of the directory. For that it only tries the mount's rename lock,
which a rename between directories holds.

**Fix.** The kernel then drops its locks and repeats the call once. At that thread's next lookup, the mount has its
helper [move the entry](parent-path-ignores-remote-move.md), for up to 3 s.

**Mistake.** The first fix answered the repeated lookup with a new kernel inode. A model that tested it showed that a
second, separate rename looks the same. The kernel then dropped the real entry, which broke `getcwd` and detached the
mounts below it.

**Limit.** Beside a rename that takes more than 3 s, the call still gives `ESTALE`. So can a `renameat` with no
directory in either path, until any other call has looked the name up.

**Tests.** `test_directory_can_be_renamed_after_a_remote_move`,
`test_open_below_a_moved_directory_succeeds_beside_local_renames`,
`test_renames_after_a_remote_move_keep_the_path_of_an_open_directory`.
The limit has the expected failure `test_directory_can_be_renamed_through_descriptors_after_a_remote_move`.

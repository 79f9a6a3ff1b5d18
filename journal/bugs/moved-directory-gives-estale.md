# A directory that another host moved gave ESTALE

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** After another host had moved a directory to another parent, its rename gave `ESTALE` on every attempt. An open
below it did so while any other rename between directories ran on the mount.

**Cause.** The lookup makes the kernel move its entry of the directory. For that it only tries the mount's rename lock, which a
rename between directories holds.

**Fix.** The kernel repeats the rename once. That second lookup gets a new kernel inode, which has no entry to move. The old
one [follows later](parent-path-ignores-remote-move.md).

**Still open.** The first call below the moved directory can give `ESTALE` beside another rename. Nothing is changed, and a
retry works. A new kernel inode is no remedy there: the mount cannot tell the kernel's repetition from a second call, such as a
`chdir` after a failed `mkdir`, whose `getcwd` would then fail for good.

**Tests.** `test_directory_can_be_renamed_after_a_remote_move`, and the expected failure
`test_open_below_a_moved_directory_succeeds_beside_local_renames`.

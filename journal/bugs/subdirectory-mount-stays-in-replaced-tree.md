# A subdirectory mount stays in the tree that an edit has replaced

**Found by.** A language model that tested the code without having written it.

**Symptom.** A host had the manual's fstab line, with `ro,subdirectory=models`. Another ran `sparsefs edit models`. New opens on the
first host went on reading the old checkpoint, with no error and no log line. After a second edit the mount was empty, and
`sparsefs stats` still succeeded. A handover was refused, because "mount.subdirectory differs". The manual says that a working directory,
bind mount or descriptor stays in the old tree, and does not name this setting.

**Cause.** `find_root` (`src/fuse/mount.cc`) resolves `mount.subdirectory` once, and the root node keeps that inode. An edit of that
directory gives the path a new inode, and the next edit deletes the old tree.

**Open.** Mount the directory above the one that is edited, or restart the mount cold after each edit.

**Test.** `test_subdirectory_mount_follows_an_edit_of_its_root` in `tests/integration/edits/test_subdirectory_mounts.py`, an expected failure.

# A snapshot's file gave ESTALE during an unrelated rename

**Found by** a language model that traced an intermittent failure of `test_promises_hold_under_faults` in release 0.5.0.

**Symptom.** After the restore of a removed directory, an open below `DIRECTORY/.sparsefs/snapshots/NAME` gave `ESTALE` while any rename between two directories ran.

**Cause.** The restore had read the snapshot under its detached path, and both paths had the same kernel inodes. A directory inode has one dentry. The kernel moves it to the new path only if it gets the
filesystem's rename lock without waiting.

**Fix.** Each path to a snapshot has its own directory inodes. Files are still shared, with their cached pages. A new inode at each change of the path was rejected, since it would invalidate
working directories under the other path.

**A failed attempt.** The first fix saved other keys in a handover. Another language model showed that release 0.5.0 then accepted a downgrade and lost track of every open file, and that a working directory
in a snapshot lost its path at the upgrade. The saved keys are now the old ones, and an inherited directory takes the view of its next lookup.

**Cost.** One more kernel inode for each directory that is read under two paths.

**Tests.** `test_snapshot_paths.py`, and `test_release_handover.py` in `make test-upgrade`.

# A snapshot's file gave ESTALE during an unrelated rename

**Found by** a language model that traced an intermittent failure of `test_promises_hold_under_faults` in release 0.5.0.

**Symptom.** After the restore of a removed directory, an open below `DIRECTORY/.sparsefs/snapshots/NAME` gave `ESTALE` while any rename between two directories ran.

**Cause.** The restore had read the snapshot under its detached path, and both paths had the same kernel inodes. A directory inode has one dentry. The kernel moves it to the new path only if it gets the
filesystem's rename lock without waiting.

**Fix.** Each path to a snapshot has its own directory inodes. Files are still shared, with their cached pages. A new inode at each change of the path was rejected, since it would invalidate
working directories under the other path.

**Cost.** One more kernel inode for each directory that is read under two paths.

**Tests.** `test_snapshot_paths.py`.

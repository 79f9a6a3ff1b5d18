# A hole punch in an empty file failed its `fsync`

**Found by** a model that tested 0.4.0 before its release, with a recorded load. Release 0.3.0 does not have it.

**Symptom.** With `commit=fsync`, the `fsync` gave `EIO` once, and so did each rename on another host.

**Cause.** The call announced a first save in etcd, but changed nothing, so no commit removed that key.

**Fix.** A `fallocate` that keeps the size and begins beyond it returns at once. It has no cost.

**Test.** `test_hole_punch_in_an_empty_file_leaves_no_unsynced_write`.

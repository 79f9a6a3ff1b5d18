# A merge omitted the slice of a crashed host (fixed)

**Found by** a language model that tested release 0.5.0. Once that host was fenced, the merge succeeded.

The cause, the fix and the test are in [edit-publishes-half-after-worker-mount-stops](edit-publishes-half-after-worker-mount-stops.md).

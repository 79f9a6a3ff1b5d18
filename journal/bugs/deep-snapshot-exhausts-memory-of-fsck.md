# A snapshot of a deep tree exhausted the memory of `fsck`

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** An ordinary user took a snapshot of 1,000 nested directories with long names, and 12,000 files in the
deepest. `fsck` then aborted under a limit of 2 GiB.

**Cause.** The walk of a snapshot kept a full path for each pending entry.

**Fix.** The walk keeps one path, and for each pending entry the length of its parent's.

**Test.** `test_memory_of_fsck_does_not_grow_with_the_paths_of_a_snapshot` in
`tests/integration/maintenance/test_fsck_scope.py`.

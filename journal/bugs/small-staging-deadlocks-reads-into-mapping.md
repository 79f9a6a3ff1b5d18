# Reads into a mapping deadlocked a small staging area

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** With `mount.staging_size = 8MiB`, 16 threads read from a direct handle into a shared mapping. They and every other write of the
mount blocked, although the store was healthy.

**Cause.** Each read also writes its bytes to the mapped file, and then invalidates those pages. It kept its staging segment, and the
uploads that it had made due, during the invalidation. That waits for writeback, which needs staging space.

**Fix.** `DataPath::apply_direct_write` releases the segment and starts the uploads first. Plain direct writes had the same order, and
now share that function.

**Cost.** A direct write to a range that may be mapped starts its uploads before its reply.

**Test.** `test_parallel_reads_into_a_mapping_need_no_more_than_the_smallest_staging_area`.

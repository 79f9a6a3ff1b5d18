# `status` reported a loss for a slow put

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Three nodes held their puts for 10 s during an `fsync` that then succeeded. A `status` whose scan
ended just before the commit printed "Data is lost".

**Cause.** The audit reads its roots after the scan, and took every retained chunk on the scan's list of incomplete
chunks for lost.

**Fix.** Such a chunk is located again on all nodes, and is lost only if it is still unreadable.

**Test.** `RedundancyCheckTest.ChunkThatWasCompletedAfterTheScanIsNoLoss` in
`tests/unit/maintenance/redundancy_check_test.cc`.

# Read-ahead lost the start of a scan

**Found by** a language model that traced an intermittent failure of `test_scan_reads_ahead_again_after_the_kernel_has_evicted_the_pages` in release 0.5.0 (10 of 74 runs under load).

**Symptom.** The second scan of a file whose pages the kernel had evicted got little or no read-ahead. With six pairs of requests swapped, all 96 MiB were demand reads.

**Causes.**

1. The first 8 MiB went to the read-ahead of a mostly cached file. The ordinary policy then saw a stream that began in the middle, as the read of a delta does.
2. The threads that fill the page cache overtook the read-ahead, and prefetched only for mappings and loaders.

**Fix.** The policy gets the scanned range when it takes over, and the filling threads always prefetch their ranges. In that model's runs, the first alone left 1 failure in 36, and both 0 in 57.

**Cost.** None on the delta cycle's writes. A cold scan took [5% longer](../costs-of-confirmed-updates.md) with all fixes of this release.

**Test.** `test_second_scan_reads_ahead_although_some_requests_are_swapped`.

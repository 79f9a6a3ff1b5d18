# Read-ahead congests a throttled store

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** With three nodes at 0.25 MiB/s and `mount.io_timeout = 60s`, one sequential reader received 4 MiB in two minutes and got `EIO`.
Isolated reads took 4 s each. Through a fair proxy of that rate there was no error, but most bytes were sent twice.

**Cause.** At least 32 MiB of prefetches may run. Each is cancelled after 10 s even while bytes arrive, and sent again from its start. The
fault injector also keeps the bandwidth that it has reserved for a cancelled request.

**Fix.** A prefetch that times out ends all read-ahead that has no reader. The limit then grows by the bytes of each fetch that takes under 2.5 s.
That alone failed the test, because the first requests had already filled the nodes' queues. So a new mount also runs one prefetch at a time until
its first such fetch.

**Limit.** The fault injector still keeps its reservations, so a throttle that begins during a fast scan can delay reads past a short timeout.

**Test.** `test_sequential_reader_of_a_throttled_store_gets_no_error`.

**A regression of that fix**, found by a model that tested it: at a store latency of 2.6 s no fetch was fast enough, so a new mount kept to one
prefetch, and 48 MiB took 34 s against 13 s. That cost stays. A change raised the limit to what the store delivers in 5 s, and was undone: with it, the test of
the throttled store got `EIO` in 3 of 13 runs, and without it in 0 of 10.

**The fix was incomplete,** and "0 of 10" was luck. The test later failed in CI, and then in 3 of 16 runs on the same code. A trace showed why: a read
of 1 MiB that had joined a prefetch of 4 MiB kept repeating all 4 MiB. Those take 16 s, and an attempt at a node ends after 15 s, so each repetition
only queued behind the previous one. The runs that passed had reads of up to 48 s, against the 50 s at which a read fails.

**Second fix.** A prefetch that times out is never repeated. Each of its readers requests its own blocks. That includes a prefetch that a reader
started from the queue, whose timeout did not stop read-ahead before. In 16 runs of the test's workload none failed, and the slowest read took 24 s.
`RepeatsATimedOutPrefetchOnlyForTheBlocksOfItsReaders` in `tests/unit/cache/block_cache_test.cc` fails without it every time.

**A first version** shrank the prefetch to the span of its readers' blocks. A model that tested it got `EIO` from two small reads at opposite ends of
a chunk, at 0.1 MiB/s for each node.

**Cost.** The other blocks are fetched when they are read.

**Open.** At 0.1 MiB/s, where 1 MiB takes 10 s, one sequential reader with `mount.io_timeout = 30s` still got `EIO` in 1 of 7 runs, against 6 of 7 with that first version.
The cause is probably the injector's reservation for the cancelled prefetch; no real link was tried. `test_read_of_10_seconds_gets_no_error_behind_an_abandoned_prefetch` is an expected failure.

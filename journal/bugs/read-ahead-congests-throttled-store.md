# Read-ahead congests a throttled store

**Open.** Found by a model that tested release 0.3.0 without having written it.

**Symptom.** With three nodes at 0.25 MiB/s and `mount.io_timeout = 60s`, one sequential reader received 4 MiB in two minutes and got `EIO`.
Isolated reads took 4 s each. Through a fair proxy of that rate there was no error, but most bytes were sent twice.

**Cause.** At least 32 MiB of prefetches may run. Each is cancelled after 10 s even while bytes arrive, and sent again from its start. The
fault injector also keeps the bandwidth that it has reserved for a cancelled request.

**Not tried.** A timeout only without progress, and a limit that can fall to one chunk.

**Test.** `test_sequential_reader_of_a_throttled_store_gets_no_error`, an expected failure.

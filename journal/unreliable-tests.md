# Tests that failed now and then, or could not fail

A model repeated the tests on a machine with a load of 50 to 170, and audited the harness.

| Symptom | Cause | Change |
|---|---|---|
| `HistoryTest.RandomOperationsMatchAListPerName` timed out under ASan, and at a load of 200 | Its 40 rounds shared one deadline of 120 s. Its shard took 61 s in CI | Each round has that deadline. The seed and the workload are the same |
| `test_scattered_regions_download_little_more_than_is_read` failed once | It downloads 1.182 times what it reads, against a limit of 1.2, and both replies of a hedged get count. Pauses of the nodes gave 1.196 to 1.279 | The limit stays. It and two other short reads use one store node, so no get is hedged |
| The same test then failed in 3 of about 270 runs, with up to 1.657 and no hedge | The kernel's read-ahead is asynchronous. From reading: if its caller has ended or waits in a page fault, the mount takes the file for mapped, and reads further ahead. That costs only traffic | The readers have resident buffers, and live until the count. 600 runs gave at most 1.182 |
| The model test failed 3 of 36 runs on a busy core, with seeds 187 and 222 | The model was wrong. The commit of a close whose process is killed continues, and its failure spares a logger, as documented. Beside an earlier failed close, the model expected no such commit | It now permits that failure, only with faults and after such a close. Batches of 100 runs of those seeds failed 9 of 11 times before, and 0 of 8 after |
| `test_reading_an_unchanged_file_at_depth_5...` failed 5 of 5 runs under ASan | Each count ran a subprocess, so the thread opened too few files for the mount to prefetch its paths | It reads the metrics directly, and passed 3 of 3 |
| `test_dirty_page_commits_no_part_of_a_discarded_write` failed once under ASan | Its job died at a store, probably since the wait for the stall outlasted the close's 4 s | A proxy holds the close's commit until the store is made, and then refuses it, so no timeout takes part |
| `test_cost_of_a_page_fault_does_not_depend...` compared the CPU times of two runs | Load can differ between them | It counts the mount's listings of the opener's mappings |
| `test_restore_with_a_wrong_prefix_keeps_the_backups` failed under ASan | `metadata restore` leaked 26 bytes where `TRY` returned from within a braced initializer | The call precedes the initializer |
| `make test-asan` missed UBSan's reports from nodes | Beside GCC's shared ASan runtime, the shared UBSan runtime ignores `log_path` | Both are linked statically. With only UBSan's, ASan's report goes to stderr instead |
| Three tests of resource limits failed under sanitizers | The runtime needs address space, and UBSan needs a pipe | They are skipped there |
| `test_failed_start_is_repeated_only_during_an_injected_etcd_outage` failed once | After one mount's failed start, the checker kills the other, which had just exited by the same timeout | It requires only that the mount is gone |
| The model test did not end in three runs | [A fault of the product](bugs/failing-fold-blocks-write.md), at least in the third | Fixed there |
| The rule `mapped-stores` never rejected 0.3.0 | Its files had at most 512 KiB, and [that loss](bugs/synchronous-write-loses-mapped-stores.md) needs two ranges of 1 MiB | A quarter of the files are larger. It rejected 0.3.0 in a run of 40 s, and has the broken build `stale-uncached-pages` |
| The checker twice missed the broken build `unordered-commit` | Three held commits are too few: a late commit is legal if its session flushes again | 200 s of faults. Two runs with 15 faults had 4 and 3 violations |
| `test_restored_directory_has_its_entries...` listed an empty directory | It restored the newest backup, and the cluster's first automatic one can follow the test's own: a failed run restored sequence 28, not 19 | It restores by ID, as do four other tests with that race |
| `NamespaceTest.TimedOutUpdateCannotApplyAfterTheNextOne` failed once under TSan | The proxy stopped delaying writes when the call timed out. A copy that it read later was forwarded before the next update, which is legal. Holding a copy until then gave the same failure | The proxy delays that update by its contents, for the whole test, and must have recorded it |
| `test_tree_restore_supersedes_unsynced_writes` failed with etcd paused for 1.3 s at its kill | A killed close has 1 s to store the key of an overwrite | The job closes a duplicate first, which waits for the key |
| `test_member_of_a_vulnerable_version_defragments...` found the PID of a stopped etcd in `/proc` | Probably another task had reused it: the PIDs of that machine wrapped quickly | It looks among the children of the metadata node |
| `test_closed_file_is_not_stale_while_blocked_writeback...` got `EIO` once, beside builds and guests | The search of `/proc` did not end in 30 s | None |
| A poll of the format version raised `KeyError` in a slow guest | `status` omits that key after a timeout | The poll goes on |
| One of six long checker runs side by side timed out in `pause_lock_holder` | It sees only lock calls that began in the last second, and most took longer. The worker made 17 updates meanwhile | None |
| An etcd that a test started on a killed member's ports failed with `EADDRINUSE` | `Cluster.kill` waited only for the supervisor, and its etcd was still exiting | It waits for both |
| `test_running_mounts_recover_from_the_store_alone[s3]` saw no failed collection in 120 s | A fault of the product, found by reading: a sweep that lost etcd retried for 2 minutes, whatever `maintenance.io_timeout` was | The sweep fails after that timeout, and `test_sweep_fails_within_the_io_timeout_without_etcd` forces the order |
| One of 300 threads in `test_hundreds_of_simultaneous_closes...` got `EINTR` from `close`, while PIDs wrapped within seconds | By reading, not reproduced: `KillWatchdog` kept the ID of a killed thread until its next poll, and stopped the request of a new thread with that ID | It first checks that the thread is ending |
| `test_put_is_read_back_only_if_its_reply_has_no_checksum` saw reads of the anchor | The log's writer started after the test had begun to record | It records every other object |
| `test_read_of_a_collected_chunk...` read 1 MiB that equalled no version, at a load average over 200 | By reading, since the bytes were not kept: each buffer spanned 257 pages, so the kernel sent two requests. A read that is resolved again after the first commit runs beside the second write. It failed once more with only the read aligned | The read and the writes use aligned buffers, so each is one request |
| `test_revision_that_was_looked_up...` passed only in its first 5 s | The node's disk probe and `recovery.json` used up its slack of 2% | `measure_stored_bytes` leaves those files out |
| `test_good_copy_repairs...` found a chunk degraded, not unreadable | Probably it had damaged different blocks of the copies, which gives that result | It damages the same byte of each |
| `test_emptied_store_node_no_longer_blocks...` got another refusal than it expected | `store-1` registered first and ran for 0.7 s, less than one poll, so its record named no member of the new cluster | It waits for that record |
| `LaterHostFindsTheChunksOfAHostThatSamples` failed in one of seven runs | Its backward reads now start a read-ahead, whose gets were counted for the later host | It reads the same offsets with no constant stride: 0 of 720 |
| `test_throttled_store_sends_one_copy_and_accepts_commits[32]` saw 1.6 to 1.9 copies in 4 of 7 runs | A fault of the product: the commit of 128 KiB made its host refuse all peers. Without that commit, 8 of 8 passed | A host refuses peers only with 1 MiB of puts in flight: 12 of 12 |
| `test_mount_forgets_idle_files...` fetched 1 to 5 blocks again in 3 of 12 runs | The test machine's kernel reclaims idle clean pages although memory is free | It and four tests of `test_changed_pages.py` hold their pages in pipes (`pin_cached_pages`). Their limits are the same |
| `test_mount_that_starts_before_the_store_nodes...` got another refusal in 9 of 74 runs | With the log, a backup no longer waits for the nodes' copies of the placement map | It and two other tests wait for those copies |
| 13 tests compare exact counters of a shared mount; none was seen to fail | An earlier test's background commit could change them | The teardown of `testbed` waits until no mount has an open file |
| `test_promises_hold_under_faults` on S3 rejected a valid revision once | A session truncated twice to one size, and the oracle counted both truncations into the first revision's cut | A later one counts only if no write before it would be visible |
| `HostsWaitForAPeerWhileTheStoreIsStalled` got up to 5.3 MiB too much from the store, in 34 of 96 runs under TSan at a load of 100 | Once the stall had ended, the starved peers seemed slow, so their readers sampled the store, as designed | The test lets a source be evaluated after 30 s, not 0.5. Its exact limit stays: 0 of 64 |

## Two store nodes that ended with no log line

They ended within a minute, in two clusters of one test run. The kernel logged no segmentation fault and no OOM kill. **The cause is
unknown.** PIDs wrapped at 32,768 on that machine, and other scripts ran beside the tests.

- `cluster down` is not the cause: it signals through a pidfd, after it has compared the start time or the working directory. The
  product's other signals go to its own threads or unreaped children.
- Five places in the tests could signal the recorded PID of a process that had exited: three cleanups, `kill_members` and
  `get_pid`. Each needed an unexpected exit first, and no test of that run shows one. They now check the process.
- A node logged nothing at SIGTERM, so that could not be told from SIGKILL. It now logs a line.

Later, four more nodes ended so while several models ran their own scripts, with up to 25,000 of the 32,768 PIDs in use. Two of them were reported as ended by SIGKILL. A minute's trace of that signal
did not show the sender.

## Strict expected failures

An unexpected pass of one fails CI. All were read, and ran with a pause of 2.2 s before each line of the test, with one of 0.1 s, and under
ASan. None passed. Those that need a guest were not run.

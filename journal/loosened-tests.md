# Review of loosened tests

A model that had written none of them reviewed each change that let a test or an oracle accept more.

## Before 0.3.0

| Commit | What it permitted | Verdict | Now |
|---|---|---|---|
| 456dc25 | The checker runs `fsck` before bit rot could be loss m + 1 | It hid [a fault](bugs/status-ignores-bit-rot.md): the manual relied on `status` | Kept, since the manual now requires `fsck` before every erasure. The checker runs it less often than that |
| 7f6eb03 | A later flush may repeat a failed commit over a newer head | Correct: the writes of a failed `fsync` stay dirty, and the last commit wins | Kept. An oracle test rejects such a commit after the session's last flush |
| b313290 | `ESTALE` in a job that joined the uncommitted writes of a killed lock holder | Correct, but it covered the whole job | Only until the job's first successful flush |
| 3615f28 | After a discard, revisions of equal bytes have an unknown synced mark | Too wide, and 328afe0 had already narrowed it to runs with faults, and to those revisions | Kept |
| 6bca5fa | The median of etcd requests per open, in place of their total | Too wide: 14 of 30 opens could make any number | The total is bounded again, plus the periodic requests of the elapsed time. Its other four tests are as strict as before |
| 1e3b5b7 | Up to 320 pooled descriptors do not count as a leak | Too wide: a pool that never expires passed | The total must also return to the old limit. The test waits for the expiry |
| 86d5054 | A handle repeats its visits until the prefill starts | Too wide: a loader makes one pass | Each attempt is one pass on a new handle. The retry stays, because nothing shows when the index has loaded |

## Since 0.3.0

| Change | Verdict | Now |
|---|---|---|
| `check_failed_sessions`: any failed flush excuses one later `EIO` | Too wide. `policies` and `locks` get `ESTALE` all the time, so an excuse was nearly always pending | No excuse from an `ESTALE` that the file's only process saw in an `fsync` or unlock, nor from a failed `fsync` that its session then committed |
| `check_discard_errors`: the closes of one session may fail before the `fsync` | Stricter, since a close no longer uses up the error | Kept |
| `applies_to_process`: after a failed close and a write, any result | Too wide: it accepted a parent's `fsync` that omits a worker's discarded writes | The error is required of a process that is older than those writes, and has seen no failure. For a later one it depends on the errno, which the model lacks |
| `may_commit_failed_close` | Correct: such writes are committed or discarded with those of the writer that kept them. It holds for one step | Kept |
| `path_truncation_change_`: no error or revocation is required after a failed `truncate` by path | Too wide: it applied if the truncation was the last change | Only if no acknowledged change is pending |
| Any writable handle may be revoked | The promise changed, and the model now requires it of each | Kept |
| An open may fail after a refused rename | Documented, and limited to one read-only open by that process | Kept |
| `may_be_spared`: a write-only appender need not be revoked | It follows the documented exception, and one with pending changes must still be revoked. The model does not require that it is spared | Kept |
| e9e1d4a: the test of a delayed S3 deletion expects an unreadable file if nothing retained the backup | Weaker than the expected failure that it replaced: it proves that the restore waits, and accepts that it then succeeds without that data | Kept, since that deletion was decided before the restore. Only `fsck` reports the loss |
| ccee3a9: `ENOMEM` in place of `ECONNABORTED` for a lookup at a crash | As strict: an aborted lookup is what detaches the mount, and now fails the test | Kept |
| No `max_pending_draft_count`; open flags in each write; a rewritten broken build | They follow the code, and permit nothing | Kept |

## What the checker newly permits

Oracle tests reject each of these outside its condition.

- **`fstat` and new read-only handles, once a stopping mount may have discarded the changes.** The first stop under load gave the
  head's size to an `fstat` on a revoked handle. The kernel's `fuse_getattr` sends no handle, so the mount cannot refuse that call
  alone. Reads through the writable handle must still be exact or fail.
- **`EINTR` or `ENOMEM` during a mount's crash,** the documented cost of [keeping bind mounts](bugs/crash-detaches-nested-bind-mount.md).

## The incomplete 4+2 run

The scheduler was wrong. A mount that cannot reach etcd exits after `meta.connect_timeout`, as documented, and its systemd unit starts
it again. The scheduler had no such supervisor. Keeping the two faults apart would have tested less, so it repeats the start: only
after that error, and only if another fault had removed the quorum during the attempt. The same holds for store nodes, maintenance and `nodes drain`.
The test is `test_failed_start_is_repeated_only_during_an_injected_etcd_outage`.

Two 4+2 runs with the seed `early` then completed, each with 71 faults and no wrong byte. Each had one false error:

- A `close` gave `EIO` on a working store. Each overwritten chunk waits for a turn of a saturated upload pool, and counted as no progress.
- A process of `writers` got `ESTALE` beside two discards of its file within 0.3 s. Probably the second one retired the cache generation of
  the open that the kernel had already repeated. About 850 concurrent opens after a single discard did not reproduce it.

## Unit tests that fail after a pause

The unit tests, apart from the model and the simulator, ran twice with up to six pauses of 3 s each, by SIGSTOP.

| Test | Cause | Change |
|---|---|---|
| `Backups.PutThatFindsTheStoreFull...` | The pause uses up the 3 s in which maintenance must accept a space request. `request_space` then gave up without reading the answer | Each poll of the test waits for the acceptance. That also needs `request_space` to poll once after its deadline |
| `MemoryKeyValueStoreTest.AnswersRandom...` | The client resends a transaction after 1 s, and a random one is not idempotent | After a resend the comparison starts again on a new etcd. All 2,000 answers must still match |
| `PathPrefetcherTest.OneCallSees...` | A walk expires after 1 s | A manual clock |
| `SessionTest.PinOutlivesTheHistoryAndTheFile` | The 2 s that a session's destructor has for its requests | Its sessions use a client that extends each deadline. The assertions are the same |
| `DurabilityTest.IdleRepairPass...` | The pass reported 3 of 4 rebuilds, probably since a pause lets one worker take over another's shard | One pass must restore every chunk, leave no further fragment, and report at most the damaged ones |

The last two had failed 1 and 2 times in repeated runs with such pauses, and now passed with 160 pauses each.

## A second review of those changes

Another model reviewed the four changes of the last three sections that accept more.

| Change | Verdict | Now |
|---|---|---|
| `remove_reads_after_shutdown` | Its reason holds: `fuse_getattr` passes no file in Linux 6.12. But it was too wide: the stop of any host's mount excused the call, and then any size or bytes passed | Only the caller's mount counts. The size must be that of a revision, and each cell that is read must be a hole or one written for its offset. A read can span the discard, so it need not equal one revision; that remains weaker than the promise |
| `has_mount_crash` | Too wide: a crash excused `EINTR` and `ENOMEM` on every host. The older rule for `EROFS` had the same fault | Only the caller's mount counts, except for the auditor. It still accepts any call until the restart, where the manual permits only a lookup at the crash: the records show neither lookups nor that instant |
| `retry_during_etcd_outage` | Correct. It needs that message and another fault's outage, and the first attempt that starts after the outage must succeed. It would miss one needless failure of an attempt that the outage overlaps only in part | Kept |
| The retry in `AnswersRandomTransactionsAsEtcdDoes` | As strict. Each attempt has the same seed, any mismatch fails at once, and one attempt must match all 2,000 answers. Only the answer to a resent transaction is not compared | Kept |

With the narrower rules, the records of the second 4+2 run give the same single violation.

It also reviewed 3d7fdc0, after which `test_stopping_mount_confirms_no_refused_store` waits for `EIO` from `sync_file_range`, not from `msync`.
That is as strict. Only the precondition changed, and that call sends no FSYNC, so its error proves that writeback is refused.
Stores between the refusal of `msync` and that of writeback are not tested; no call confirms them.

Two changes of its own have had no second reader. `test_cluster_tracks_the_mount_of_an_interrupted_restart` now waits for the new PID, which
`cluster status` shows only once the old process has exited. The limits of `test_handle_memory.py` now apply only to a plain build, as the others do.

## A third review, of every changed file

A model that had written none of the fixes read the whole diff of the 94 test and harness files that changed or were deleted between 0.3.0 and
9f743a7. It agrees with the verdicts above, and adds these. Files that only gained tests, or moved a helper, are not listed.

| Change | Verdict |
|---|---|
| `mount.parallel_writes` is now false | **Loosened with no diff.** Every test had run in that mode, and only four files still did, although an upgrade step recommends it. `make test-parallel-writes` runs those of concurrent writes in it again |
| One `EIO` before the successful `fsync`, in `test_overlay.py`, `test_policies.py`, `test_unfinished_saves.py` and `file_committer_test.cc`; revoked handles; `policy_rules_test.cc` | Required by upgrade steps. Each requires the error, and still compares the bytes |
| `exact_lock_ranges`, `allow_hidden_writers` and `parallel_writes` in single tests; `remove_filesystem_record`; `claim-bucket`; the etcd key prefix; `--immutable-mountpoint` | Required by upgrade steps, with the same assertions |
| Deleted: `test_rename_on_another_host_moves_the_last_commit`, `test_empty_attribute_list_tells_ls_to_stop_asking` | Each asserted a fault, and another test asserts the opposite |
| `lock.mdb` guards `data.mdb`, not `model`, in `test_second_of_two_concurrent_writers_gets_estale` | Narrower, but that is LMDB's only data file. The two other cases are unchanged |
| An empty disk gives a new member ID; checksums of entries; repair to more parity; a sweep beside a lost backup; retention by the time of a name's loss; a published draft leaves the log | New behaviours. Each new expectation is exact |
| `fsck` of a stored cluster first reports `/directory/mixed` | Required by the upgrade step for parity. It names that file alone, and must pass after the repair |
| `test_upgrade.py` starts from 0.3.0 | Stricter: both mounts are loaded during each handover. No test runs 0.2.0 beside this release any more; its stored data is still opened |
| A first read in `ServesDemandReadsWhileReadAheadIsStalled`; upload ID 3 in `PlanIsDropped...`; `ReservedThread` as stateless; the quota's message | Preconditions, with the same assertions |
| The wait for the new PID, and the memory limits of `test_handle_memory.py` | As strict for a plain build |
| 1c95ba1, `AddingAndDrainingANodeMoveOnlyItsShare` | As strict. Both counts are still exact, and moves between old nodes have the bound that the drain had |

## A fourth review, of 62e6339 to 89f79b2

A model that had written none of those changes read them.

| Change | Verdict | Now |
|---|---|---|
| 3fb6cd5: `test_holder_beside_an_unrelated_reader_keeps_the_previous_update` | Too wide. It accepted any error and any head that began with the earlier update, and lost two kinds of remote update, the rewrite without a read, and the truncation of a read descriptor | `ESTALE` with the earlier head, or success with both updates. The lost cases are back |
| cd11b25: `needs_process_connector` | Too wide. It excused any exception outside a guest before Linux 6.15, also with a connector, and also for a crash, which needs none | Only without the connector, and not for the crash |
| 3fb6cd5, 029b9cb: three tests became expected failures | Their fixes were undone. Each is strict, and has a row in the README | Kept |
| 8298ef7: a failed kill in the checker's cleanup | As strict: it then requires that the process is gone | Kept |
| f835319: deleted `RaisesReadAheadConcurrencyOnAStoreWithHighLatency` | It tested only the speed that was given up | Kept |
| f03ccb0, f555d7a, bcb879a | Stricter, or more cases | Kept |

## The last review

A model that had written none of them went through the tests that still accepted more than in 0.3.0. This table replaces earlier verdicts.

| Test | Verdict | Now |
|---|---|---|
| Three tests of `test_reads.py` made up to ten attempts | Too wide, and still [unreliable](unreliable-tests.md) | One attempt with the original limits, on one store node. The sequential read still bounds hedges on three |
| `test_visits_to_the_members...` paused after each visit | It no longer tested fast visits | The original case is back, beside the one with pauses that requires a single pass |
| `AddingAndDrainingANode...` permitted 1.5 times the moves | The equality was false, but any fragment could move between old nodes | Each fragment that leaves its primary node must go to the new one. `JoinMovesFragmentsOfFullWidthChunks...` has no alternates, and requires the equality |
| `IdleRepairPass...` accepted any lower count | Too wide: 0 passed | The exact count. A stopped clock prevents takeovers. The count of fragments may fall, since the pass deletes late copies of hedged puts |
| `RandomOperationsMatchAListPerName` had a deadline for each round | Needed only under a sanitizer | One deadline in a plain build, where it takes 31 s at a load of 150 on 32 cores |
| `AnswersRandomTransactionsAsEtcdDoes` made up to five attempts | It could hide a needless resend | One attempt, with an attempt timeout that no transaction reaches. It passed 5 runs with 26 pauses of 3.3 s |
| `PutThatFindsTheStoreFull...` and `PathPrefetcherTest` disabled a timeout | The same assertions, with no race. But nothing tested either timeout | Kept. `AcceptanceTimeoutEndsOnly...` and `WalkKeepsItsPinForOneSecond` test them |
| `check.sh` gives `unordered-commit` 200 s, not 20 | It tests the checker, and requires the same violation. More faults excuse nothing in the product | Kept. `DelayedRequestOfAnIsolatedHostNeverReplacesALaterCommit` and `test_delayed_commits.py` test that order without chance; the latter failed with that patch in 3 of 3 runs |
| The checker excused `EINTR` and `ENOMEM` for any call at a crash | Wider than the manual | Not for a call of `sessions` on a descriptor. The records of other workloads mix those with lookups |
| The checker's other excuses, and the model's | They follow the revocation of handles, the error after a failed flush, and `meta.connect_timeout` | Kept. A read that spans a stopping mount's discard still need not equal one revision |
| `test_upgrade.py` asserted no compression | 0.3.0 compresses, so only the first assertion had to go | Both mounts must compress after the upgrade. `test_mount_compresses_only_from_format_version_3` has both assertions, on the stored cluster of format 2 |
| The first `fsck` of a stored cluster reports one file | An upgrade step: its chunks have less parity than the cluster | Kept |
| `test_killed_idle_worker...` has `O_DSYNC` before Linux 6.6 | The same from 6.6 on. Before that its `mmap` gives `ENODEV` without the flag, as documented | Kept |
| `test-etcd-3.4` omits single members and recoveries | An upgrade step refuses that etcd for both. `make test` runs them all on the bundled one | Kept. Of the 23 omitted cases, only the test of that refusal passes on 3.4.16 |
| `test_close_by_an_idle_opener_does_not...` could pass or fail before Linux 6.6 | Needless: in 5 of 5 runs on 6.1, its plain case passed and the one with `O_DSYNC` failed, as on later kernels | The mark is gone |
| `test_200000_tiny_writes...` compares CPU times | Its comparison is that of 0.3.0 | Kept. No counter covers the whole mount's work |

## A wrong guess

The first audit of `mappings` reported lost stores on both releases. It had read the target of a rename that never happened.

## A review of that restoration

Another model read each changed test. The two parameters that were added to the product for tests do not change its behaviour. These are still looser than in 0.3.0:

- `test_scattered_regions` uses readers with resident buffers. Ordinary readers fetched up to 1.657 times their bytes, and no test holds that case.
- Three tests of read traffic use one store node.
- `AddingAndDraining` keeps its bound of 1.5, beside an exact prediction of each move and a new test with the equality.
- The checker excuses `EINTR` and `ENOMEM` at a crash for descriptor calls outside `sessions`.
- Under a sanitizer, the history test has a deadline for each round.

The fragment total in `IdleRepairPass`, which 0.3.0 did not check, may now fall. A second model found the set-up changes for S3 as strict as before.

## Release 0.5.0

Language models that had not changed these tests found them less strict than before.

| Test | Change |
|---|---|
| `test_nodes_whose_directories_were_deleted_acknowledge_no_put` | It now deletes three nodes that leave the anchor its majority. With any three, commits stop |
| Two tests of former holders in `test_lost_locks.py` | They expect `ESTALE` for an unrelated rename, which succeeded. The case of an empty temporary file is gone |
| Three LMDB tests; two range tests | They run only with `locks=lmdb`, or on SQLite's bytes |
| `lock_reclaim_test.cc` | Its loss of etcd keeps the revocations, as the log does |
| Two expected failures for the key of a discard | They are no longer strict, since the key is now retried |
| The fixture of `ClosedFilePublisherTest` | It lost the check of one stored draft |
| The checker's `job_files.py` and `policies.py` | `EIO` on a file of size 0 counts as empty, and the synced record is eight zero bytes, as a hole is |
| The checker's analysis | Around a recovery of etcd, it excuses updates that were visible but not confirmed. Its last such change has no review |
| About 24 tests of S3 prefixes, catalogs and deletions | They run only at format 4. A wrong or outdated prefix has no test at format 5 |
| `test_backup_restores_files_and_history_after_all_metadata_is_lost` | It starts the store nodes first, and runs `claim-bucket` on S3 |
| `test_forced_removal_leaves_the_reserve` | This expected failure is deleted, since a rebuild may use all space |

Two changes have no review: `test_policies_hold_across_a_handover`, and `test_unsearchable_root.py`, which replaces two tests.

A language model that had not changed the following found them as strict as before, or replaced by a test that is:

| Test | Change |
|---|---|
| `test_sync_after_close_never_publishes_over_a_later_commit`, `test_closed_file_outlasts_an_outage_shorter_than_the_io_timeout` | They check the head through another mount, and a plain `write`, again |
| `test_edit_makes_one_synced_revision_of_the_same_file` | It no longer expects a `chmod` of the working copy to be dropped |
| `test_close_publishes_a_repeated_or_continued_save` | Its edit in place, which expected the old head, is now `test_first_save_that_lacks_a_closed_edit_is_not_read` |
| `test_new_file_that_is_sized_and_then_filled_is_published`, and three expected failures of directory edits | They assert the contents or the error number, where they accepted several outcomes |
| `test_read_of_a_collected_chunk...`, `test_put_is_read_back_only_if...`, `Cluster.kill` | See [unreliable tests](unreliable-tests.md). The second no longer sees the anchor's objects |

The tests of etcd's probes, the log and the peer cache had the same kind of review:

| Test | Verdict | Now |
|---|---|---|
| `chunk_tracker_test`: a depth of 100 for 600 hosts, where it was 32 | Looser, by [design](peer-distribution.md). Its other bounds are tighter: 1.2 copies a host for 1.7, and 16 sources for 150 | Kept |
| `OverloadedHostsServeNothingAndTheTreeStaysShallow` | Its successor had 32 hosts and no bound on the depth, which hid a chain of 432 hosts | The tracker is fixed, and `HostsWithPutsDoNotDeepenTheTreesOf600Hosts` bounds the depth at 100 |
| `BusyClusterGetsFewProbes` | Looser: a wait of 400 ms with fast probes had to send none, and now sends four | Kept, since an election can now end that soon. `StalledClusterIsProbedEvery100MillisecondsAndThenLessOften` bounds the count |
| `SilentMemberHasOneProbeAtATime` | As strict about the silent member. The next member may be probed after 300 ms, where it was 200 ms | Kept |
| `ReplayEqualsEtcdWithTwoWritersCheckpointsAndDelayedSweeps` | As strict: the assertions are the same, and every second confirmation has a chain | Kept |
| `HostsWaitForAPeerWhileTheStoreIsStalled` | As strict about copies: it counts the store's bytes exactly. It no longer bounds the number of gets, since a relay gets a chunk in parts | Kept |

## After 0.5.0

Language models that had not changed these tests reviewed the changes to existing tests. They found these less strict, and the others as strict or stricter.

| Test | Change |
|---|---|
| The checker's analysis | It accepts exactly a killed session's changes as a base, before a crash of that mount or a recovery. It no longer excuses other bytes near a recovery, or an error during the fault of one server |
| `HistoryTest.RandomOperationsMatchAListPerName` | Each of its 40 rounds has the deadline of 120 s, also without a sanitizer |
| Five tests that count cached pages | They pin the pages, which may fetch under 8 MiB outside the counted reads |
| `test_etcd_that_is_full_of_records...` | Its set-up may take 300 s, where it had 120. A smaller quota was undone |
| `test_edit_fails_beside_a_lock_that_its_host_has_not_yet_reclaimed` | It does not cover a holder that stays unreachable for the whole grace period |
| `test_watches_share_one_etcd_watch...` | A file and a directory no longer share one watch of etcd |
| Two tests of a stopped mount in `test_lost_edit_writes.py` | The mount stays down, so they do not cover its restart |
| `test_hosts_leave_the_space_for_a_pending_rebuild` | It waits for a report of the save, so it leaves out a death directly after one. It accepts two `EIO` of a stalled upload before the `ENOSPC`, which have [their own test](bugs/slow-collection-hides-enospc.md) |

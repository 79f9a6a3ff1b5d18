# Older kernels

## Problem

Every test had run on Linux 7.3, and training hosts run older kernels. The README said that shared *writable* mappings
need 6.6 and parallel writes 6.2. Both statements were incomplete.

- The kernel patch "fuse: disable FOPEN_PARALLEL_DIRECT_WRITES with FUSE_DIRECT_IO_ALLOW_MMAP" (6.7, and stable 6.6)
  takes the inode lock exclusively for every write once a daemon allows shared mappings, as sparsefs does. The inode I/O
  modes of 6.9 undo that. This comes from the patches; no such kernel was run.
- Before 6.6 a `direct_io` handle refuses read-only shared mappings too.

## What ran

Debian's 6.1 and 6.12 kernels under QEMU's software emulation, with one etcd member. A mount wrote under 5 MB/s there
and one test took minutes, so only some of the tests of truncation, refusals, mappings, flushes and visibility ran.

| | 6.1 | 6.12 |
|---|---|---|
| Tests that passed | 36 | 31 |
| `MAP_SHARED`, read-only or writable | `ENODEV` | Works |
| `MAP_SHARED` on an `O_DSYNC` handle; `MAP_PRIVATE` | Works | Works |

No test saw a wrong byte. On 6.12 the passes include those of page writeback against direct writes, which depend on the
daemon's own invalidation before 6.19. The failures:

| Test | Kernel | Finding |
|---|---|---|
| Three with shared mappings | 6.1 | `ENODEV`. Such tests are now skipped before 6.6, and the mount logs a warning |
| `test_fsync_blocks_only_the_writers_of_its_own_file` | 6.12 | It passes once the reader's `close` is moved out of the stalled `fsync`, so that `close` waits for the inode lock |
| `test_flush_returns_only_after_the_commit[O_DSYNC]` | Both | Failed in a batch, with no traceback kept; passed alone, in up to 227 s. See [below](#the-o_dsync-failure) |
| `test_running_write_is_wholly_in_or_out_of_a_revision[close]` | Both | Did not finish in 400 s. With writes of 3 MiB in place of 16 MiB it passed on both |

## Options

The rates are those of a daemon that discards data, on Linux 7.3.

| Option | Gain | Cost | Chosen |
|---|---|---|---|
| Page-cache handles before 6.6 | Every mapping works | Writes fall from 2.3 to 0.27 GiB/s, so a 25 GiB cycle takes 90 s | No |
| The same for read-only handles only | Read-only shared mappings | Every read on those hosts takes a path that the history checker never runs | Later, on [every kernel](page-cache-coherence.md#reading-into-a-mapping) |
| No shared mappings on 6.6 to 6.8 | Parallel writes: 13 GiB/s and more against 2.3 | `numpy.memmap` fails, for a gain that a 25 Gbit/s link caps at 2.9 GiB/s | No |
| Refuse with `ENODEV`, and document `O_DSYNC` and `MAP_PRIVATE` | No new path | The application must change one flag | Yes |

A wrong guess: the emulator was slow because of address randomization. Turning it off changed little; a CPU model without
AVX together with one etcd member in place of three cut the start of a cluster from 22 s to 5 s.

## The whole set in guests

`make test-kernels` now runs every test that depends on the kernel, and the tests' `Mapping` follows the documented
`O_DSYNC` workaround where 6.1 refuses a mapping, so those tests are no longer skipped. The last run, of 67db773 with the
changes to large reads, had 246 tests and took 9 minutes in 44 guests on 88 cores.

| | 6.1.197 | 6.12.124 |
|---|---|---|
| Passed | 240 | 241 |
| Skipped (parallel writes) | 1 | 0 |
| Failed on Linux 7.3 too (`test_commit_after_remote_rotations_goes_to_the_opened_name`) | 1 | 1 |
| Failed on a time limit | 3 | 3 |
| Stopped unfinished (a lock test on a cluster of nine processes) | 1 | 1 |

One of the three has an `io_timeout` of 100 ms, in which an emulated etcd request does not finish. The other two allow
120 s for 80 locked updates; one of them was timed alone, at a steady 1.3 s an update and 111 s. The target now leaves
them out. The rules that read `/proc` at a close needed no change on either kernel.

### What the guests found

| Kernel | Finding | Fix |
|---|---|---|
| 6.1 | **A kernel crash.** Debian has backported parallel direct writes, which hold the inode lock shared. Two of them that find their page under writeback both call `fuse_set_nowrite`, whose `BUG_ON` allows one. The `O_DSYNC` workaround is enough to get there. Linux 6.2 to 6.5 have the same parallel writes, and were not run | No parallel writes unless the kernel allows shared mappings of direct handles |
| 6.1 | A direct read returned the bytes from before a store, in one of two runs of a test. Writeback sends a copy of the page and ends the page's writeback state at once, so an invalidation does not wait for it | The barrier helper opens and closes the file, which does wait |
| Both | The same gap in the flush at an unlock: it returned, and released the lock, while stores were still on their way. Found by asking who else relied on the invalidation | The same |
| 6.12 | An `O_DSYNC` write left an [old page](page-cache-coherence.md#writes-through-the-page-cache) in the cache | See there |
| Both | A deadlock in a change that was not merged yet: see [large reads](read-ahead.md#large-reads) | |

The staging disk that fails under overlayfs gives `EIO` on 6.12, from the checksum of the staged bytes.

### The O_DSYNC failure

It did not come back. The test and the binary of 307d16b passed in all eight runs, four on each kernel. It took 17 s on
an idle machine, and 165 to 240 s with half a core or less, where its twin with `O_SYNC`, which takes the same
path through the kernel and the mount, took up to 396 s. So the earlier guess is unlikely: no 120 s wait expired even then.
The likeliest cause is the limit of 400 s for a whole test, which another test of that batch hit, on a machine where
this one took 227 s alone. Without the traceback that cannot be proved; the guests now print each failure at once.

### Speed of the guests

| Tried | Result |
|---|---|
| A CPU model with AES instructions | AES-GCM at 24 MB/s in place of 12 |
| Hiding vector instructions from OpenSSL | No faster |
| One guest of 6 CPUs and 3 workers | About 45 s a test for 4 host cores. One guest of 1 or 2 CPUs runs the commands of a test about as fast, so the tests are split among small guests |
| Only the mount and the test in the guest | Not built. Each test starts mounts and injects faults through `sparsefs cluster`, which would need a channel to the host, and the mount's hashing and TLS would stay emulated |

## The run for 0.4.0

These tests failed at their first attempt, in guests of one CPU on a loaded machine.

| Test | Kernel | Finding |
|---|---|---|
| `test_workers_merge_shards_with_readinto_and_numpy_memmap[r+b]` | 6.1 | [A fault](bugs/helper-spins-on-dropped-page.md), now fixed |
| `test_commit_after_remote_rotations_goes_to_the_opened_name` | Both | [An open fault](bugs/stat-after-rotation-makes-commit-stale.md) on every kernel, which needs a pause of a second |
| Two of `test_locked_counter_loses_no_update`, and `test_sqlite_keeps_every_transaction_of_two_hosts` | Both | Over 120 s. Passed with two CPUs |
| `test_commit_of_a_failed_close_overwrites_no_later_commit` | Both | A fetch exceeded its `io_timeout` of 4 s, which gives `EIO` or a short read. Passed with two CPUs |
| `test_store_during_the_write_fault_of_another_thread_is_not_missed[unlock-free]` | 6.1 | etcd answered nothing for 5 minutes beside its six busy threads. Passed with two CPUs |
| `test_exit_after_a_write_of_another_thread_commits[synchronous_sendfile-exit]` | 6.1 | Over 120 s. Passed with two CPUs |
| `test_killed_idle_worker_does_not_abandon_the_stores_of_a_daemonized_job` | 6.1 | The test lacked `O_DSYNC` |
| `test_close_by_an_idle_opener_does_not_publish_the_stores_of_another_process` | 6.1 | An expected failure that passed, and does so in most runs. The cause of the difference is unknown |
| `test_close_by_an_earlier_idle_opener_does_not_publish_the_stores_of_another_process` | 6.12 | The close [published the stores](bugs/idle-opener-publishes-mapped-half-edit.md) in 1 of 3 runs. A read of the opener's mappings that takes over 200 ms counts as a mapping; that this happened is unconfirmed |
| `test_exit_during_a_write_of_another_thread_leaves_a_draft[pwrite-exit]` | 6.1 | No put was seen in 120 s, and nothing was logged. Unexplained; it passed in a rerun and in six runs of a copy with diagnostics |

An earlier run had a short `pwrite` in `test_read_and_unlock_include_stores_whose_writeback_has_begun`, and its log was not kept. It did not recur in 12 repetitions
on each kernel. The mount never answers a write with a shorter length, so a later request of that call must have failed, as one does at `io_timeout`.

Four other files ran once. `test_rename_over_a_file_commits_only_whole_writes` met an etcd timeout on 6.1, and passed with two CPUs.
`test_sigterm_saves_a_draft_of_each_of_many_files` saved none of its 1,200 drafts on 6.12. It has a `shutdown_timeout` of 100 s, and was not run again.
It was later tried in a guest beside a load average of 200, and exceeded the 600 s of a test.

At 558031c, two scripts failed in guests of one CPU on a loaded machine, and passed with two. On 6.1, etcd answered nothing during a handover. On 6.12, the
[exit of a lock's holder beside a queue of writeback](bugs/exit-releases-lock-before-writeback.md) **lost an update**: the next holder got the lock after 70 s, and the first
one's store became a draft. Four more runs lost nothing,
and a fifth guest's kernel panicked at boot.

One of four later runs with one CPU lost it again, and its logs confirm the cause. The starved host's heartbeats did not reach etcd for over 20 s, so the other host took the lock. The lock's guard then
refused the first holder's commit, as intended, and an exit cannot receive that error.

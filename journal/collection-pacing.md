# When to collect

## Problem

An idle cluster with 100,000 files used 6 cores. Every 10 s, collection read all heads and histories twice and loaded
every tree, and compaction read all heads again to see which had changed.

## Options

| Option | Objection |
|---|---|
| Skip a pass if etcd's revision has not moved | Heartbeats move it, and one commit would still cost a whole pass |
| A range read with `min_mod_revision` | etcd still loads every key |
| A watch | The gateway streams it, which the HTTP client cannot receive |
| Incremental marks, or reference counts | Clones share chunks between files, and a missed change would delete live data |
| **Marker keys for changed files, and full collections that are paced** | Garbage waits longer in a large filesystem |

Each commit and removal puts an empty key for its inode. Trimming and compaction follow those keys. Collection stays a
full mark, so its safety does not depend on them, and runs once a sixteenth of the filesystem has changed. That bounds
its cost per change. Garbage that no marker announces, such as that of a fenced host, waits for a pause of 40 ms per
root. A host that runs out of space asks for a collection directly.

## Measurements

`python -m bench idle`, three etcd members and three store nodes, on 32 cores at a load average of 130 to 200, which
inflates CPU times. One run each.

| | 1 file | 100,000 files |
|---|---|---|
| Steady use, cores | 0.111 | 0.128 |
| One collection | | 55 CPU-seconds, every 71 minutes |
| One backup | | 41 CPU-seconds, every hour |
| Long-run use, cores | | 0.152 |

With 1,000,000 files (c937219, one run, load average 220), the first collection took 530 CPU-seconds in 243 s, the idle
pause was 24,060 s, and maintenance peaked at 363 MiB. One backup took 468 CPU-seconds in 261 s, which is 0.13 core if
taken hourly. The minute that began 10 s after the collection used 0.29 core; the cause was not examined.

## Polls

Most of the steady use does not depend on the files. Four clusters with one file ran side by side for 20 s, with some
processes stopped by SIGSTOP. CPU times are from each thread's `schedstat`, and requests from etcd's metrics.

| Running | Status requests/s | Transactions/s | Cores |
|---|---|---|---|
| Everything | 16.8 | 12.4 | 0.163, of which etcd 0.135 |
| All but the supervisors | 1.2 | 12.6 | 0.118 |
| Only etcd | | | 0.047 |
| Only etcd, with `--heartbeat-interval=150` | | | 0.043 |

A request through the JSON gateway thus costs 3 to 4 ms, and the number of requests is what matters. These were reduced:

| Poll | Before | After |
|---|---|---|
| A supervisor's status request | 250 ms | 1 s while the member knows a leader; the process is still checked every 250 ms |
| The space check of each supervisor and of maintenance | 1 s | 5 s while the database is 512 MiB below the first threshold |
| A store node's read of the whole placement map | 1 s | When its recovery agent sees another version, and every 10 s |
| Fencing | 1 s | A sixtieth of `fence_timeout`, from 1 to 4 s |

Both builds ran side by side, at a load average of 120 to 230, one run each. Only runs made at the same time compare: the
earlier build's steady use with one file was between 0.111 and 0.163, depending on the load.

| | Before | After |
|---|---|---|
| Status requests and transactions a second, 1 file | 16.7 and 12.5 | 4.6 and 9.6 |
| Steady use, 1 file | 0.126 | 0.104 |
| Steady use, 100,000 files, over 120 s | 0.140 | 0.104 |
| Long-run use, 100,000 files | 0.169 | 0.135 |

**The target of 0.1 core is still missed**, and no run on a quiet machine was made. Three polls stay at one second, because
a timeout depends on each: lock expiry (30 s for a dead host's locks), space requests (a host waits 3 s for acceptance)
and the recovery agents (a backup waits 3 s for their confirmations). An idle mount wakes 50 times a second, for 0.003
core. A longer etcd heartbeat saves too little to justify changing elections.

A cluster is not idle when its last write ends. After 25,600 files were created, four windows of 15 s used 0.9, 1.2, 0.7
and 0.3 cores, while one more backup and one more collection finished. The next three used 0.1 to 0.2, at a resolution
of one CPU-second per process.

## The hourly backup

It is the one cost that still grows with the files, and it is taken even if nothing has changed.

| Proof that nothing has changed | Objection |
|---|---|
| etcd's revision | Heartbeats move it |
| The marker keys of changed files | `chmod`, `mkdir` and maintenance's own updates put none |
| A marker that every update puts | One update that omits it, or one older process, silently leaves the backup stale |
| No backed-up key is newer than the backup, and their count is equal | Sound, but etcd loads every key to compare it, so the cost still grows with the files |

## Wrong guesses

The first estimate of written bytes was the drop in the store's free space. The test's nodes shared a tmpfs with other
programs, whose files made a collection due again and again: 0.94 cores. It now uses the growth of the used bytes.

A scan was quadratic, because etcd walks the whole range of a request to count its keys. Each page is now limited to the
keys that start as those of the previous page did. At 100,000 files, a collection went from 89 to 55 CPU-seconds, but the
two runs also differed in load and in the estimate above.

The Go runtime's idle threads on 32 cores were suspected of etcd's steady use. With `GOMAXPROCS=8` the cluster used 0.167
core, against 0.163.

## On an idle machine

One run of commit bfefd2d with 100,000 files and a window of 30 s: 0.124 core steady and 0.153 long-run, with a collection of 77
CPU-seconds and a backup of 37. So the load of the other machine was not what kept the figure above 0.1.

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

The target of 0.1 core is missed, mostly by polls that do not depend on the files. With one file, the three etcd
processes alone took 0.031; with their supervisors 0.050; with the store nodes and two mounts 0.074; and with
maintenance 0.111. Fencing, lock expiry, space requests and the etcd space check each poll once a second.

The hourly backup is the one cost that still grows with the files. Skipping it when nothing has changed needs a marker
that every update writes, `chmod` and `mkdir` included, and was not built.

## Wrong guesses

The first estimate of written bytes was the drop in the store's free space. The test's nodes shared a tmpfs with other
programs, whose files made a collection due again and again: 0.94 cores. It now uses the growth of the used bytes.

A scan was quadratic, because etcd walks the whole range of a request to count its keys. Each page is now limited to the
keys that start as those of the previous page did. At 100,000 files, a collection went from 89 to 55 CPU-seconds, but the
two runs also differed in load and in the estimate above.

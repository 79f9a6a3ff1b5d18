# What stopped collection

The target fleet makes 7 TiB of garbage a minute. A review of 2b1ef4a found five ways in which one small fault stopped all collection,
mostly while `status` reported health.

## One hung disk

A sweep waited for every node after each of its filters, of which the target has 131. Two sweeps of a frozen disk timed out after 120 s each and
kept the client's share of that node's queue. The third got status 429, which is retried until the deadline of the pass: six hours.

| Option | Drawback |
|---|---|
| A deadline for each node | Every collection still pays it. A node that is only slow starts at group 0 each time, and never sweeps the last groups |
| Each node stores the filters and sweeps by itself | 500 MiB on every node, a new request that 0.2.0 lacks, and a node that was down still has nothing |
| **Maintenance keeps the filters, with one worker and one cursor for each node** | They are lost with the process, but its successor collects at once |

The cursor moves cyclically and always uses the newest filters. A collection ends once half of the nodes have finished and the rest have had as
long again plus 5 s. With one of seven disks frozen, collections then ran every 10 s, and a removed file was freed by the next one.

**Is a late sweep safe?** The pin model lets any node delete any chunk that any snapshot has ever selected, at any later step, and holds with
restores and repair. So it needed no change. What it does not model is an etcd that loses updates without a restore, as after a wrong
`--trust-disk`, and issues the same upload IDs again. A node checks each sweep against etcd's sequence, but one that is down misses the time in which
that check fails. Maintenance therefore checks before each retry too, and drops the filters after a failure.

## A killed backup

A pending backup retains every older chunk, and did so until its process was fenced: 10 minutes, or 70 TiB. Deleting the pending root is always
safe, since finishing it is conditional, and it is the model's step "fence backup". Maintenance now does so after 20 s without a heartbeat.
Fencing such processes sooner was the alternative, but the backup is the only one of their pins that retains other processes' garbage. Judging by the
heartbeat's wall time would have let `gc` do it too, but a host with a slow clock could then never take a backup.

A collection that met a pending backup also counted as complete, so the next could be an hour away. It now stays due.

## etcd's compaction

From 85% of its quota, etcd keeps no old revision, and a collection or a backup reads every key at one. With 20,000 files at 88%, 0 of 10
succeeded; now 10 of 10 do.

A reader can put a *hold* key, past whose creation no space manager compacts unless the database is full. Taking one for every read would add writes to an
idle cluster, and delay a backup file of a full one. So a read takes it only for a second attempt, which wastes one partial read in a state that is
rare. A snapshot pieced together from several revisions is no option: the model loses a chunk to a rename.

Reading the code showed a second effect. A new base pin names its head only by a revision until the host's next heartbeat. If that revision is gone, the
collection keeps everything older than the pin, and a busy fleet always has such a pin. The collection now takes a hold, waits one and a half heartbeats, and
reads again.

## No block for `recovery.json`

A backup replaces its predecessor only once nodes have recorded it, and they wrote a new file to do so. Freeing a reserve file on `ENOSPC` would
race with puts for the blocks. A node now overwrites a preallocated second file and exchanges the two. The padding is spaces, which every release parses. This
does not help on a copy-on-write filesystem.

## A remedy that no longer worked

The manual said to rename an intact clone over a file with a lost tree. Renames had since begun to keep the history, and the test had been
given an extra `unlink` while the manual had not. The test now runs the manual's own line.

## Deletions a second

Each of 100 nodes must delete 3,900 fragments of 290 KiB a second with 12+3. Earlier measurements gave 1,700 to 6,000 with `discard` and 14,000 or more
without, and suggested requiring `nodiscard`. They had no concurrent writes, and the two filesystems also differed in their journal.

One node deleted 1,000 scattered fragments of 256 KiB, three times while idle and three times while it was written to, at a load average of 17 to 74:

| ext4 on | Journal | Option | Idle | While written to |
|---|---|---|---|---|
| The virtual disk | No | `discard` | 5,483, 6,109, 6,936 | 3,272, 3,131, 2,811 |
| A loop device on it | No | `discard` | 369, 311, 298 | 222, 246, 256 |
| | No | `nodiscard` | 29,359, 39,753, 27,945 | 16,517, 34,394, 17,490 |
| | Yes | `discard` | 30,702, 27,403, 24,624 | 14,412, 29,498, 12,492 |
| | Yes | `nodiscard` | 16,091, 30,052, 22,350 | 17,735, 17,438, 14,844 |

So the cause is `discard` *without a journal*, where `ext4_free_blocks` discards inside the hole punch, as it does with `data=writeback`. With a journal it discards later, which is not free either:
the concurrent writer got 190 MiB/s in place of 360. The time of `fstrim` was not measured.

Keeping freed extents allocated for reuse would avoid most discards. It was not built, because it changes how every put finds its space, and `nodiscard`
gives nearly four times the need. A warning about the mount option would often be wrong, so a node measures instead: its puts a second over the deletions a
second of its sweeps, in windows of ten minutes.

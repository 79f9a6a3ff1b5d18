# The metadata log

## Problem

etcd was the only authority. It can go back in time: by an old or copied disk, by a replaced machine that completes a
quorum, or by a lost database page. The store obeyed any etcd, so a collection then deleted the data of the forgotten
commits. The loss of every etcd disk lost all that followed the last backup, up to an hour. Each earlier fix, such as the
owner counter in a bucket, had only narrowed one case.

## Design

Each durable update writes a record in its own etcd transaction. A log writer appends the records to the chunk store, and
only if etcd still has the log's last record. Commits, renames and sweeps wait for their record. [The manual](../docs/metadata.md#the-log) has the protocol.

| Option | Why not |
|---|---|
| An epoch in the store, with no log | An old disk has the current epoch |
| Delay each deletion until a later backup | 380 TiB for each hour of delay, at the rate in `docs/sizing.md` |
| Read the updates from a watch | It ties the log to etcd's compaction, and a fork gives events of the same revisions |
| Confirm by sequence alone | Two descendants of one disk issue the same sequences. So a confirmation names the record's random ID |
| Report a commit that a retry finds in etcd | A prototype did, and confirmed a commit that the log had refused. The read now writes a record of its own |

## Who appends

| Option | Result |
|---|---|
| Every host | Needs no server, but 2,000 hosts would each read 2,000 records and compete for one register |
| An elected writer with a lease | Raft writes in an idle cluster, and commits stop with a single frozen supervisor or without maintenance |
| A service in each metadata node, and the host itself if none answers | Chosen. Safety never depends on who writes, so the order of the services is only a hint |

A service answers within 0.3 s, if only with "still running". A host can therefore tell a slow bucket, which it waits for, from a frozen
service, which it leaves after 0.7 s.

## Keeping collection off the log's chunks

The first plan gave each segment the sequence of its last record as its upload ID. Then a segment must be stored within the
append that adds that record, which would put a chunk upload into every tenth commit, and so into the p99. A checkpoint would
need a pin. Instead all chunks since a checkpoint share one upload ID, which a sweep reads from the anchor. Segments are
stored in the background and enter the anchor with the next append. Merged segments stay as garbage until the next checkpoint.

The first merging rule rewrote the oldest segment each time, and stored 13 MB for about 300 KB of records. A test of the store's size found that.

## Reading new records

etcd keeps deleted keys in its index until a compaction, so a read of a prefix of random keys visits every record of the last minutes.
A record's key therefore starts with the newest sequence that its client knew, and the writer reads only the end of the range. A
counter key, whose version etcd increments, shows whether that read has missed a record. This costs one of the 127 operations of a transaction.

## A full store

A sweep waits for the log, and the log needs space. An option for the operator would make a full bucket, which used to free itself,
an outage. So a sweep whose confirmation fails for lack of space goes ahead, if etcd has the log's last record. It also spares the
heads of the replayed log, except those that an unlink has removed. A recovery in that window can show a removed file or a
trimmed revision without its data, but loses no confirmed head.

## What waiting costs

`python -m bench.time_commits` with three binaries that take turns, on 3 store nodes and 3 etcd members of one 32-core machine. Other work
kept its load at 80 to 140, so the tails are noisy. The third binary writes the same log, but only sweeps wait for it: `EtcdClient::execute`
skips `confirm_record`.

| 2,000 times `fsync` of 4 KiB; p50 and p99 in ms | Release 0.4.0 | Commits wait | Only sweeps wait |
|---|---|---|---|
| Run 1 | 6.9, 32 | 10.4, 61 | 7.1, 24 |
| Run 2 | 7.5, 33 | 11.2, 38 | 7.5, 30 |
| Run 3 | 18.9, 49 | 23.2, 86 | 19.5, 50 |
| 2,000 commits at one instant from 8 mounts, 3 runs | 1.09, 1.14, 1.08 s | 2.74, 1.44, 1.38 s, in 31, 27 and 17 appends | 1.13, 1.11, 0.99 s |

The target for the p99 was 1.5 times that of 0.4.0. These runs gave 1.90, 1.16 and 1.73, so it was not met at first. A quiet machine confirmed that, in 4
alternating runs of 1,500 commits with the 3 nodes on one disk: the p99 rose from 12.5 ms (11.2 to 14.0) to 22.7 ms (16.6 to 24.8), which is 1.8 times,
and the p50 from 8.7 to 13.2 ms. Amazon S3 was not measured. In an earlier run, a wait of 5.4 ms had 2.7 ms of compare-and-swap; the rest is the writer's read from etcd and the
request to the service.

A log that only sweeps wait for costs nothing measurable, and still keeps collection from deleting what a recovery needs. But the loss of etcd
would undo up to a second of synced commits, and an etcd that has gone back would accept commits until the writer's next check. A cycle takes
seconds, so waiting 4 ms is the default, and there is no switch.

### Two steps fewer

On a loaded machine, a repeated `fsync` had four serial steps: the upload pin (6.3 ms), the put (7.6), the commit (6.3) and the log (7.1). Half of
the last was the writer's read from etcd.

- **The host sends its records.** The counter key holds the ID of the last record, and each transaction reads it before its own write. If that is the
  log's last record, in the same generation, the host's etcd had every confirmed update, which is all that the read would show. A bucket keeps the
  read, which also shows whether the cluster has moved. So does a busy service, since one read serves all that wait.
- **From the second `fsync` of an open file, the commit creates the next upload pin.** Doing that at the first would add a deletion to every delta cycle.

| Quiet machine, 3 alternating runs of 800; p50 and p99 in ms | Release 0.4.0 | Now | Ratio of the p99 |
|---|---|---|---|
| `fsync`, which has both changes | 8.8, 14.5; 6.3, 10.6; 6.5, 11.7 | 8.1, 15.6; 6.1, 11.1; 6.3, 11.6 | 1.07, 1.05, 0.99 |
| open, write, `fsync` and close, which has only the first | 10.3, 23.3; 7.9, 14.1; 9.2, 18.8 | 11.5, 20.0; 9.6, 14.4; 10.9, 21.1 | 0.86, 1.02, 1.12 |

The target is now met with one writer. With several, a record of another host can come between, and the read is back. A larger tail in the anchor was not tried.

## What testers found

Language models that had not written the log tested it on live clusters. No run lost a confirmed save to a loss of etcd, an old disk or a fork of format 5. They found:

| Finding | Fix |
|---|---|
| In a full store the anchor filled after some 600 renames. Renames, truncations and `delete-backup` then failed. The first guess, that the anchor's 256 KiB were slack enough, was wrong | Each node keeps a 32nd of its disk, at most 1 GiB, for the log |
| The rebuild reserve made an upgraded store full, and it refused the checkpoint and the recovery | Those puts may use the reserve. The version rises only if a 1 MiB chunk fits |
| A log service kept the code with which it had started, so the log had fewer copies than the data | It follows the parity that the hosts announce |
| `status` was silent while the log belonged to another etcd | It reports that |

## Left

- The same bytes of a request must not reach etcd twice. A client never sends them twice, since each copy has a new record ID. A proxy that
  repeats requests before an external etcd can rewrite a record, and the log then refuses that etcd until a recovery.
- An update that nobody waits for is visible before it is confirmed, and so is a commit to other hosts.
- A full bucket, or a node whose space for the log is used up, confirms nothing until a collection has freed space.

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

MEASUREMENTS

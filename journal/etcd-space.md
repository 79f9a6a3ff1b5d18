# Keeping etcd under its quota

Each open writes a pin and each close deletes it, so a loop of read-only opens filled etcd with old revisions. etcd
compacted them after 30 minutes, whatever the size, and the supervisor looked at the file every 10 minutes. An etcd of
the user's own was never compacted: at 232 bytes a heartbeat (3.5.16), 600 idle mounts fill its default 2 GiB in 21 hours.

Three facts from etcd's source shaped the fix:

- The quota limits the file's size, not the pages in use, and 3.4.16 checks it even for a transaction that only reads.
  So recovery can use neither a transaction nor a put, which rules out a lock in etcd, and maintenance must start it
  before it connects.
- `quotaApplierV3` applies a transaction and then reports "database space exceeded". That error is an unknown outcome,
  like a timeout. The client sends the transaction again.
- `dbSizeInUse` changes only at a write. A test once waited for ever for an emptied database to shrink. A put now
  follows each compaction; in a full database, clearing the alarm is the write.

## Compaction

| Option | Verdict |
|---|---|
| A short fixed retention | The collector's scan of a large namespace, and a pin that is not yet resolved, read old revisions. They would pay at all times for a rare case |
| etcd's retention by a count of revisions | It counts revisions, not bytes, and needs flags on a user's etcd |
| Retention by fill level, from our own samples of the revision | Chosen. The same code runs in the supervisor and in maintenance |

With a quota of 64 MiB, four processes made 213,667 read-only opens in 240 s with no error. The file stopped at 45 MiB,
and no defragmentation ran, since etcd reuses free pages (one run, on a loaded machine).

The wrong guess was that only the collector and unresolved pins read old revisions. A test with a quota of 1 MiB then
gave EIO from `open`: after a lost reply it reads the inode at the revision of its pin, and with no retention that was
already gone. Lookups, listings, histories and attribute changes also read twice at one revision. They now read again.

Live data that fills the quota still stops everything until an operator raises it. Refusing only the creation of files
a little earlier would be kinder, and is not built.

## Defragmentation without a snapshot

Before 3.4.38 and 3.5.23, nothing orders a defragmentation against the arrival of a snapshot, and each renames its
file over the database. Debian's 3.5.16 has the fault too. It was not reproduced here; the source and the fix show it.

| Option | Verdict |
|---|---|
| Defragment only a member that has just caught up | What the first version did. A member that is then cut off for 5,000 entries gets a snapshot: unlikely, not impossible |
| Defragment only the leader | It can be deposed meanwhile |
| Discard the disk and fetch a snapshot | A snapshot is the leader's file, free pages included |
| Stop etcd and run `etcdctl defrag --data-dir` | Chosen, for those versions. It adds 22 MiB to the packages. The supervisor holds the directory's lock throughout, so the restart needs no barrier |

A single member receives no snapshot, and defragments online.

# Collection

## Problem

The fleet writes 83 GiB/s, nearly all of it soon garbage. Collection must keep up, must never delete what a host still
needs, and must not trust a clock, a lease or the collector's own progress. The protocol is in `docs/maintenance.md`.

## Is the protocol right?

`tests/unit/maintenance/pin_protocol_model.cc` explores every state of two files with one history entry each. Hosts open,
upload, commit, clone, restore and are fenced; files are renamed, unlinked and trimmed; puts arrive late.

Separate collector processes would multiply the states. Instead, every snapshot adds its garbage to one set, and any
member of it may be deleted from any node at any later time. That covers any number of collectors, paused for any time.

| Scope | States | Loss |
|---|---|---|
| 2 hosts, 2 uploads | 137,940 | none |
| 1 host, 2 uploads, compaction | 366,604 | none |
| 1 host, 1 upload, 2 repairers, a membership change | 221,158 | none |
| The same with compaction (run once; 12 s is too slow for CI) | 1,714,720 | none |

Each safeguard is necessary. These are the shortest counterexamples; a host's lookup and pin are shortened to *open*.

| Removed | Trace to a lost chunk |
|---|---|
| Base pin | open, unlink, snapshot, sweep |
| Upload pin | open, upload, snapshot, commit, sweep |
| Upload ID at most X | open, snapshot, upload, commit, sweep |
| Roots read at one etcd revision | read first file, rename second to first, read second file, sweep |
| No sweep after a mark error | mark that misses a file, sweep |
| Pin checks its source | look up, unlink, snapshot, pin, sweep |
| Renewal checks its source | open, unlink, fence, snapshot, renew, sweep |
| An upload ID is never pinned again | open, upload, fence, snapshot, renew both pins, commit, sweep |
| Commit checks its pins | open, unlink, fence, snapshot, clone, sweep |
| Reuse only through a pin | open, unlink, overwrite, snapshot, commit a chunk that the store has, sweep |
| Compaction compares the head | upload, read head, unlink, snapshot, replace head, sweep |
| Repair copies before it deletes | change membership, delete the misplaced copy |
| Repair's delete checks the membership version | two repairers with different versions each delete "the other" copy |

The model checks the design, not the code, and has whole copies rather than fragments. The live tests cover the code.

## The mark

The revisions of one file share most of their chunks, so each file is marked by itself: breadth first, 64 nodes in flight,
16 files at a time. Only its distinct keys are kept, 40 bytes each. There is no global set and no node cache. A clone
is therefore marked twice, which the sweep tolerates.

`ScaleBenchmark.MarkOfAgedFiles`: 32 aged files of 800 GiB with 8 revisions each, 10.3 million extents in the heads and 82
million in all. The nodes are in memory, so this is CPU and memory only. Three runs each on a shared 32-core machine.

| Deduplication | Time | CPU | Peak memory |
|---|---|---|---|
| Append, then sort and merge when the array doubles; 32 files at a time | 2.0 to 3.4 s | 47 to 59 s | 1,867 to 2,383 MiB |
| **Flat hash set; 16 files at a time** | 1.4 to 1.5 s | 14 to 15 s | 803 to 1,001 MiB |

The sorted array was chosen first because it has no index to store. That guess was wrong on both counts: seven of eight
insertions are duplicates, so the array was twice the size of the set, and each duplicate was sorted before it was dropped.

| | Measured: 32 files | Extrapolated: 600 files |
|---|---|---|
| Nodes read | 78,722 (3.5 GiB) | 1.5 million (66 GiB) |
| Keys | 11.7 million (447 MiB) | 220 million (8.2 GiB) |
| CPU | 14 s | 270 s |
| Peak memory | 1.0 GiB | about 9 GiB: the keys, plus the sets of 16 files |
| Time | 1.5 s | about 30 s on 25 Gbit/s with 1 ms requests; about 6 minutes with 20 ms requests |

Six minutes of fleet writes are 29 TiB, 6% of the 469 TiB of heads. Not built: 8-byte fingerprints in place of keys, which
would be safe (a collision keeps garbage) and take a fifth of the memory; and reusing the marks of unchanged files.

One trap: file data can equal a tree node byte for byte and have the same key. A mark that skips a node because its key
is already marked would miss the whole subtree. Scheduled nodes have their own set, and a test builds this case.

## Delete rate

Three copies on one ext4 disk, a 512 MiB file, four cycles and then `gc --keep 1`, on a heavily loaded machine. Rates are
per copy, and the collection's time includes starting the process.

| Run | Write | Delete | Ratio | Disk use over file size |
|---|---|---|---|---|
| 1 | 480 MiB/s | 1,715 MiB/s | 3.6 | 1.28 |
| 2 | 504 MiB/s | 1,588 MiB/s | 3.2 | 1.35 |
| 3 | 449 MiB/s | 1,204 MiB/s | 2.7 | 1.36 |

The mark took 6 ms; the rest is the nodes' sweep, which runs on all of them in parallel.

## Two collectors, and fsck beside one

A collector with a later snapshot can delete a node that an earlier mark has yet to read. That mark fails, which is safe,
and takes a new snapshot, up to five times. Leader election would avoid the wasted work, but adds a lease to get wrong.

fsck has the same race with the opposite danger, a false alarm. It reports a revision only if it is still retained after
the check. Merely ignoring the dropped ones would hide real damage in a busy file, whose revisions are all dropped in
time, so their successors are checked instead.

## Fencing without a clock

A successful read does not show that hosts could send heartbeats: an etcd over its quota serves reads and deletes, and
refuses puts. Time therefore counts against a host only when some other heartbeat has advanced, and the maintenance
process has a session of its own to provide one. One observation counts for at most 10 s, so a maintenance process that
wakes from a long pause fences nobody at once.

## What may stop collection

At the fleet's rate a stopped collector fills the store within hours, so each way to fail a pass was examined.

| Cause | Before | Now |
|---|---|---|
| A host died within 5 s of an open, and etcd has compacted the head that its pin refers to | Every pass failed until the host was fenced | That head's uploads are all older than the pin, so the sweep gets a lower bound on upload IDs and deletes the newer garbage |
| The scans of a large namespace outlast `io_timeout` together | Every pass failed | Each request has the whole timeout |
| A tree node is lost | Every pass failed, with an inode number | It still fails, with the path and the remedy |

The same lower bound would let a pass go on after a lost tree node: nothing under a root is newer than that root's key.
It was not used there. A mark error is the one sign that the metadata and the store may not belong together, and
deleting nothing is the only answer that is right whatever the cause.

## A restore during a mark

A mark takes minutes at scale. A backup that is restored meanwhile brings back files that the snapshot lacks, and the
sweep would delete their chunks after fsck had passed them. The manual says to stop maintenance first, but recovery from
one surviving etcd member is a restore too. The collector now checks, just before the sweep, that its snapshot is of
the current epoch.

A worse case needs no race. A backup holds the addresses of the store nodes, or the bucket's marker. Whoever tests it by
restoring it into a second etcd cluster has a filesystem that the store accepts as its own, and one `gc` there deleted
everything that the live cluster had committed since the backup. Only the operator knows whether a restore is a test or a
recovery, so each backend needs an act that says so.

| Backend | The act | The check |
|---|---|---|
| Store nodes | Their `meta.endpoints` lead to the new cluster, as a recovery needs anyway | Each node asks its own etcd whether the sweep's sequence is of its current epoch. That also stops a collector that was paused after its own check |
| S3 | Deleting `owner.json` | It holds a random ID from an etcd key that is in no backup. The old cluster is locked out in turn |

Repair had a smaller form of it: an empty store node in the second cluster would have taken fragments from the live
nodes. A node now refuses to delete a fragment whose home it is in its own map.

A flag on `metadata restore` would have served both, but it would be copied from the runbook of a recovery into the test.

The restore had a race of its own. Its first transaction sets the epoch and deletes every key. After a lost reply the client
learns the new epoch and sends it again under that one, so a late copy could delete keys in the middle of the restore. It
is now conditional on the epoch key that it replaces.

## Cycles during a rebuild

Cycle p99 while a dead node is rebuilt, over the healthy p99: 9 nodes on tmpfs, 4+2, 80 to 180 cycles a sample, on a
shared and heavily loaded machine. Three runs gave 0.99, 1.18 and 1.25 with nodes limited to 1 Gbit/s, and 0.86, 1.06 and
1.30 without a limit.

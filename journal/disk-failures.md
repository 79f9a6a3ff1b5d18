# Disks that fail or hang under a running node

## Problem

A loop device under one of seven nodes was shrunk to nothing, so that every I/O failed. After 120 s nothing had been rebuilt, and
`status` named no disk error. Once the process was killed, redundancy was full in 39 s. Three such disks lose data, however far apart
they fail.

Only a failed sync counted as a failure, and a put whose write fails never reaches its sync. So the node went on offering itself as the
target of each rebuild. Even after a failed sync it listed its fragments as intact. A hung disk was worse: the node answered pings and
`status`, which reported a healthy cluster, while each cycle waited 15 s for its puts to time out.

## Detection

| Evidence | Decision |
|---|---|
| One failed sync | A failure, as before: the kernel may have dropped the dirty pages |
| A sync that fails with `ENOSPC`, as on a full thin volume or copy-on-write filesystem | At first a failure too, which would start the rebuild of a whole disk just when space is short. What was synced before is intact, so now only the writes that began before it fail, those of other threads too. The space of a failed index update returns at the next start |
| One failed write | Not enough. `ENOMEM` would start the rebuild of a whole disk |
| **Three failed writes in ten minutes**, not counting `ENOSPC` | A failure. Counting only consecutive ones would miss a disk that fails half of them |
| Failed reads | Each marks its own fragment. Bad sectors are no reason to give up the disk |
| **An operation that has run for 30 s** | A hang, until it ends |
| **A probe every 5 s**: one page written with `O_DIRECT` and `O_DSYNC`, and read back | Finds a disk that fails while idle, or that fails all reads. The scrub would take up to a week |

A shorter timeout would be unsafe, not only noisy. A node that refuses puts counts as unreachable after 1 s, so with three nodes a disk
that is merely slow would cost new chunks their third copy. `status` cannot wait 35 s for the truth, so it asks each node for a
probe of its own, and fails if one takes 10 s. A false alarm there costs only a repetition.

Requests that read only the index have their own threads, and the probe has another. Otherwise 32 blocked reads would stop the node from
saying what is wrong.

## Repair

The obvious fix was to treat a node with a disk error as dead. But a disk whose writes fail often still reads, and a deleted directory's
open files may be the only copies. So a failed disk lists all its fragments as damaged and refuses puts: repair rebuilds them elsewhere at
once, and may still read from it. A hung disk does count as a missing node, because each read from it would cost a timeout, and because it may
come back within `dead_node_timeout`.

## Marks of damage

They were in memory, so a restart made `status` succeed again. A file of damaged IDs would need no format gate, but needs free space,
and either a rewrite for each mark or its own compaction. A flag in the index entry needs neither, and goes away with the entry. Release 0.2.0
drops an entry with that flag, along with the fragment's intact blocks, so marks stay in memory until format version 3 and are stored then.
A mark is written under the lock that also covers the clearing of entries. Otherwise it could revive a deleted entry whose space is in use again.

A disk's failure is not stored: the disk could not be trusted to store it. After a restart the node fails to open, or the probe finds it again.

## The first cycle after a hang

With 4+2 and one node that completes no put, the first cycle took 15.2 s on 6 nodes, 0.24 s on 7 and 0.45 s on 12 (one run each). A spare node takes the hedge. Without one, the put
can only change to a costlier code, which it does after the attempt timeout of 15 s. A shorter timeout would also abandon and recode the puts of a store that is merely loaded, so it stays.

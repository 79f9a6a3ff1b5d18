# Metadata transactions: no conflicts, exactly once, few round trips

Figures are from three etcd members on one shared 32-core virtual machine, with the load average given. A commit has
since gained a condition on the order of commits: see [delayed-commits.md](delayed-commits.md).

## Pinning the head of a hot file

A pin has to name a revision, and etcd cannot copy a value inside a transaction. The obvious way is to read the head
and write the pin on condition that the head is unchanged. With 32 threads committing to the file, that condition held
in 12 of 200 attempts in one run and 2 of 200 in another: an open would starve.

So the pin is written without a revision, and the head is read in the same transaction. It means "the head of this
inode as of this key's creation", which the collector looks up in etcd's own history. It always takes one write (p50 16
and 31 ms in those two runs). The next heartbeat fills in the revision, since etcd compacts its history after 30
minutes. The price: a host that dies in between, with no maintenance running for 30 minutes, blocks collection until it
is fenced. [Collection](collection.md) later removed that price.

Also considered: deriving the pinned revision from the file's history. Trimming, unlink and compaction would then all
have to know about pins.

## Keeping commits and creates out of one another's way

An inode is three keys: attributes, head and mtime. Only attributes are updated by read-modify-write. A commit or a
create writes mtime blindly, and a directory's link count is a count of keys, so nothing is shared that is compared.

| 600 threads at once, each with a session (load 7 to 12) | Time until all have finished |
|---|---|
| Lookup, pin, upload pin and commit of one file | 0.55 to 1.3 s in 6 runs, with no conflict |
| Create in one directory | 0.33 to 0.52 s in 4 runs |
| Rename 600 files over one name | 20 and 25 s |

The last is a miss. A rename deletes the inode that it replaces, so it must be conditional on which one that is, and
only one rename wins per read-to-write window. Cutting a failed attempt from five transactions to three gave no
measurable gain (the second figure, under more load). A blind overwrite with lazy deletion would fix it, but a commit
could then no longer tell from one key whether its file still has a name.

## Exactly once

A receipt key per request needs someone to delete it, and after that a delayed duplicate applies again. Request slots
need neither: an update compares and writes a key that its process reuses, so every old copy fails for ever. Two details
came from working through the orderings:

- A failed condition does not prove that an earlier copy will fail, because "the name is absent" can become true again.
  After a resend, the client therefore writes the slot before it plans again. The failure branch cannot do that write: a
  duplicate would run it too.
- A slot is created by a transaction of its own. An update that compared with "absent" would apply again once an idle
  slot had been pruned.

A commit uses its pin as the slot. Fencing deletes the pin and with it the proof of a commit whose reply was lost, so
the history key carries the commit ID as well.

Fencing removes a registration and its pins atomically, so one comparison covers any number of source pins; a
comparison each would stop at etcd's 128.

## Round trips

The guess was 0.3 ms a read. Measured at load 6, p50:

| Request | Leader | Follower |
|---|---|---|
| `GET /version` (HTTPS alone) | 0.35 ms | 0.4 ms |
| Serializable read through the JSON gateway | 1.1 ms | 1.2 to 1.4 ms |
| Linearizable read | 1.8 ms | 2.5 to 2.8 ms |
| Write | 2.3 ms | 3.2 to 3.6 ms |

`GOMAXPROCS=4` and `GOGC=400` for etcd gained nothing (16.4, 17.0 and 18.4 ms for lookup, pin, upload pin and commit).
Three changes were kept. Old and new ran alternately, three times each, at load 65 to 80:

| p50 in ms | Before | After | Change |
|---|---|---|---|
| Lookup | 7.1, 6.1, 7.5 | 3.0, 2.9, 3.5 | The inode that the name last had is read with the entry |
| Upload pin | 5.0, 4.1, 5.1 | 0 | It is created in the base pin's transaction, and kept for 1 s |
| Pin | 5.4, 4.6, 5.7 | 4.8, 4.5, 5.6 | The client prefers the leader; within the noise at this load |
| Commit | 5.9, 4.9, 6.2 | 4.8, 4.9, 6.1 | The same |
| All four | 25.2, 20.6, 26.0 | 13.7, 13.2, 16.3 | |
| All four, p99 | 53, 33, 45 | 29, 26, 42 | |

What remains is three transactions. The gateway adds about 0.7 ms to each, which a native gRPC client would partly save.

## Restore

Upload IDs and sequences are etcd revisions, and a restored etcd 3.4 cannot skip revisions. A reused upload ID would let
a late put or a running collector act on the wrong chunks. The client therefore adds an offset to every revision, and
every transaction compares the key that holds it. That one comparison also keeps clients out during a restore, and
fences those that were running. "The backup's sequence plus a margin" is not enough as the offset: two restores of one
backup would issue the same IDs. Hence the time in microseconds.

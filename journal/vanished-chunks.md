# Chunks that the census cannot see

## Problem

The [census](status-census.md) compares the nodes' indexes with each other. It missed two states:

- Three of five nodes returned with empty disks, and a tenth of the three-copy chunks had no fragment left. Repair refilled the others,
  and `status` said healthy while reads gave EIO. It read the trees of a small store, but never looked for their data chunks.
- Data was written with 4+2 while one of three racks was down. When it returned, `status` and `fsck` succeeded, and the loss of another
  rack made the file unreadable.

## Existence

Only the trees say which chunks should exist. At 262 million chunks a mark takes about 105 s and reads 80 GiB (calculated), while
`status` should answer in 10 s.

| Option | Problem |
|---|---|
| Mark in each `status` | Minutes, after each step of a rolling restart |
| Each sweep counts the marked chunks that exist | Stale for up to a collection, which is exactly when the operator asks. The Bloom filter's false positives would hide a small deficit |
| Compare digests of the marked keys with the nodes' | The nodes also hold garbage and uncommitted chunks |
| A flag in a node that starts empty | Misses an old disk and a forced removal |
| **Audit once, and record under which conditions the result holds** | Chosen |

The audit marks the retained revisions and asks the nodes for the keys, a million at a time. It asks the best-ranked node of a key's group first, then the
next three, and all nodes only for what is still missing, so its result does not depend on placement.

A running node's index loses a fragment only to a sweep or to repair. So a chunk can vanish only at a restart or a removal of nodes, or seem to when
etcd returns to an older state. The record holds a random token of each node's process, the placement version, the etcd member IDs, and a
sequence that a restore invalidates. Two refinements came from trying to break that:

- **An audit of what is committed is not enough.** A chunk may be acknowledged, vanish, and be committed after the audit. So may a chunk of an open file's
  base. The record is conclusive only once no upload pin from before the first audit is left, and all pinned bases are whole. On a busy cluster that takes a second audit.
- **A rolling restart would audit at every step.** But every chunk is on two or more nodes, so after one restart the census sees what is left of it. A clean census
  then carries the record forward. That is off while any chunk is incomplete or has no parity.

A store of up to 10,000 fragments is always audited, which would also show a cause that this argument lacks.

With 33,000 chunks on six nodes of a busy machine, `status` took 0.11 to 0.13 s with a record, 0.11 to 0.18 s after one restart, and 0.15 to 0.23 s after two, which
needs the audit (three alternating runs). It has not been measured at the real size.

The first version told a loss from a race with collection by comparing each file's first missing chunk in two passes. In a file that changes during every pass, that is
always its collected root, which hid the real loss behind it. The passes now compare sets.

Still slow on a large store: the first `status` after a rack's restart or a change of membership, and any while remnants exist. Maintenance could write the record from
the mark that it makes anyway, and a node could keep its token across a restart if etcd vouched for its index.

## Racks

A chunk depends on a rack if the fragments outside it are too few to read. The digests cannot show that.

| Option | Problem |
|---|---|
| A fragment that is not on its primary node spoils the digest | Every hedged put makes its group be listed, and the census would have to know each placement rule |
| List everything if racks are configured | About 50 bytes for each fragment |
| **Each node says for each group whether it has a fragment, and the least m among them** | One byte a group. A group is listed only if more than m nodes of one rack have a part in it |

If the racks are too few for the configured code, no repair can help, and failing for ever would teach operators to ignore `status`. It says so and succeeds.
Moves that end a dependence count as rebuilds, so a pass does not postpone them.

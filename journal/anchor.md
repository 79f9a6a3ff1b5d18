# The anchor

## Problem

The metadata log needs one value in the chunk store with compare-and-swap. Its safety may not depend on etcd, which can be empty,
old or forked. Every commit waits for one update, so that must cost one round trip and one write, also with m nodes down. Store
nodes had no consensus, and disks get replaced with no command.

## Options on store nodes

None of the rejected options was built; the reasons are arguments.

| Option | Verdict |
|---|---|
| Raft or a second etcd on the store nodes | A client pays two round trips, through the leader. A frozen leader costs an election timeout |
| One register with joint quorums during a change | Every round needs two majorities for a while, and a ballot spans configurations. More states to check, for a rare event |
| Members taken from the placement map | A forked etcd gives two majorities |
| **One register for each configuration, ended by a seal** | Chosen. The writer is the proposer. No quorum spans two configurations, and a node keeps only its newest vote |

- **One message.** A request has a vote and perhaps a ballot; the reply is the node's state. Prepare, accept, write-back and the
  installation of a configuration are all that message, so any request may be lost, repeated or forwarded by anyone.
- **The writer keeps its ballot,** and proposes version after version in it. A reader only forwards the newest vote, so it takes no
  ballot from the writer.
- **The value lists its last 32 write IDs.** A writer that lost a reply learns whether its update applied. After more updates than
  that, the outcome is reported as unknown.
- **Creation** starts on the first node of the map alone, and grows by an ordinary change. A majority of all nodes was the first
  idea, but the majorities of a growing map need not meet. The price is that every node must answer once.
- **Two slots and a marker.** A checksum cannot tell a write that a power loss cut off from one that rotted later. Taking a new ID in
  both cases would lose the majority in a power cut of the whole cluster, and keeping it would forget a vote. An unsynced marker,
  written after the slot, tells them apart at no cost before the reply.
- **Maintenance moves the members,** since it knows m and the timeout for dead nodes. A down rack is left only after that timeout:
  leaving it at once would put a majority in another rack during every short outage.
- **Even numbers.** With plain majorities, the documented replacement of a disk would stop a cluster of two nodes for good. So
  [half can seal](#when-half-of-the-members-are-down).
- **An erased majority.** At first only a command replaced it. Two existing tests that erase most disks then hung, where the previous
  release healed itself. The anchor cannot decide this alone, since the surviving value may be the only copy of the metadata. So it
  reports the loss once every node answers, and the log writer replaces it if etcd has the survivor's last record.

## When half of the members are down

Release 0.4.0 committed with two of four nodes down, or one of two racks. No rule among the store nodes alone can: each half would have
to proceed without the other, and so both would during a partition. Something outside the two halves has to choose one.

| Option | Verdict |
|---|---|
| Three members on four nodes, or a half with a fixed first member wins | Survives three of the six pairs, and one of the two racks |
| The three metadata machines as further members | A majority of seven can be one store node and those three, and the log exists to survive their loss. After it, a recovery would need all four store nodes |
| One metadata machine as a member | It may stand in the rack that fails. Its disk is also the one that is expected to come back old |
| **etcd grants one half the right to seal** | Built. Ordinary updates keep their majority and never ask etcd. Commits need etcd anyway, so it is available whenever the old release would have committed |

A half meets every majority, so the only conflict is between two disjoint halves. Maintenance records the half in etcd, unless a disjoint one is
there, and then moves the anchor to the nodes that work. Two racks get an even number of members, so that either is a half.

The earlier rule, that any half suffices once a member is erased, is unsafe beside this one: the erased member may have been in the granted half. It now
needs a grant too. An etcd that has lost its data must not grant a second time, so a configuration is registered while its majority works, and only a
registered one gets a grant, unless the whole other half is lost for good.

The cost is a pause of about 5 s and a running maintenance process. The safety of this one step depends on etcd: see [below](#what-remains).

## The model

`tests/unit/store/anchor_model.cc` runs the product's `Proposer`, `AcceptorState` and `AcceptorCatchUp`. It was written and run before
any code with I/O. In each state it checks that all results are prefixes of one history, that none is stale, that a refused update never
appears, and that a new client finishes if a majority answers. Creation, forced re-creation and the file are not in it; they have live tests.

| Case | States |
|---|---|
| Two writers; with late replies and a timeout; with late requests | 21,200; 7.2 million; 2.1 million |
| Five members | 4.8 million |
| Growth from one member and shrinking; a replacement; two competing changes | 4.7, 5.9 and 0.9 million |
| Erased disks with two, three and four members, during a change | 3.2, 6.3 and 6.7 million |
| With the tie-breaker: an erased disk among four members, and among two; two overlapping halves; the random walks below again | 5.7, 5.3, 0.4 and 32.6 million |
| An old copy, without and with a change | 0.8 and 15.2 million |
| 100,000 random walks with seven nodes, four clients and every fault | 32.7 million steps |

None has a violation. Each of 13 safeguards, when removed, gives a violation in the unit tests. Eight edits of the source were also tried. Seven were
found at once; counting a node that is no member was not, because the model sent no request to an erased node. It does now.

The model found three faults in the handling of an old copy of a disk, which had looked obvious:

1. A copy from the time when its node was the only member asked nobody. It now asks every node.
2. That does not help while no other node knows the next configuration. A sole member has the only copy, so this stays a limit.
3. **A node that caught up cast the newest vote that it found, although it had since promised a higher ballot** and forgotten that.
   The vote then seemed chosen. It appeared after 9.6 million states. Such a vote is now kept for later ballots to build on, but counts
   towards no majority. That run was repeated after the fix and stopped unfinished after 20 minutes; the unit tests have a smaller case with the same fault.

## What remains

- An old copy is trusted after 3 s if too few members answer. Waiting for ever would stop all commits whenever a node restarts while m are
  dead. The model also assumes that no round spans the exchange of the disk.
- Two racks of which one has fewer than m+1 nodes, or three of five nodes down, stop commits although two copies could be written.
- Suppose that one half has taken over and then goes down, the other returns without meeting it, and every etcd member starts from a copy of its disk from
  before the grant. The second half then gets a grant too, and lacks the first one's commits. This is the case of the old copy, with etcd as the acceptor.
- After a forced re-creation, a returning old majority that reaches no other node serves its old value.

## In a bucket

One object with `If-Match`. Amazon documents 412 for a mismatch and 409 for a race. MinIO accepted `If-Match` for an absent key (its
issue 21526) and ignored conditions without a read quorum (21603). So a writer sends only an ETag that it has read or written, and
after any failure, 412 included, it reads the object to learn the outcome. Nothing was run on Amazon S3.

## Measurements

One run each, on one machine and one disk, at a load average of 70 to 87 on 32 cores. The latencies therefore show little more than the scheduler.

| Run | Result |
|---|---|
| 2,000 updates of 2 KB, five members | p50 3.1 ms, p99 8.3 ms. A synchronous write of one page from Python took 4.0 and 4.8 ms |
| The same with 32 KB | p50 3.8 ms, p99 8.9 ms |
| The same with 2 KB on MinIO | p50 14.7 ms, p99 44.9 ms |
| 70 s on seven node processes. Two members at a time were frozen, killed or erased, or one returned with an old copy. One writer, two readers | 12,089 versions, 13 faults, 11 moves. Linearizable; longest pause 72 ms |
| The same with three writers | 9,131 versions, 15 faults, 9 moves. Linearizable; longest pause 130 ms |
| Four writers on MinIO, which was killed three times | 579 versions. Linearizable |

# Restarting etcd when any disk may be old

Raft assumes that a disk keeps what it acknowledged. A member restarted from a copy breaks that: with a lagging member
it forms a quorum that has lost a commit. A member cannot tell that its disk is a copy, so no restart may trust it.

## The first design, and why it failed

At 307d16b every restart discarded the disk, removed the member and added it again as a learner. Three random runs with
66 faults lost none of 45,470 acknowledged directories. Aimed faults then broke it three ways:

- A member counted as empty until its supervisor had removed a marker, but it voted a moment earlier. One old disk
  then rolled back an acknowledged commit.
- During each rejoin the cluster had two voters and one disk fewer. A second leader death, or a power loss with one
  empty disk, left no quorum until an operator forced a new cluster.
- Every restart copied the whole database, and took 8 s when that needed a snapshot.

The common cause: the cure for a rare fault made every ordinary restart into that fault.

## An idea that is two thirds right

Once the others have committed an entry without a member (a barrier), every quorum holds all that this member ever
acknowledged. So it may start from its own disk and identity, and needs replacing only if etcd rejects that disk. That
is right about the log. Reading etcd 3.4.16's `raft.go` showed two holes, and the model confirmed both.

**etcd does not always reject an old disk.** The leader remembers how much a follower has acknowledged (`Match`), and a
heartbeat says "commit up to there" with no check of the entries. If the old log is too short, etcd panics, which is
harmless. If it is long enough, because it has an uncommitted tail from an earlier term, the member commits the wrong
entries. Three members and one old disk are enough. A new leader starts with `Match` at zero, so the supervisor has the
leadership moved, unless its log ends in the leader's term and is thus a prefix of the leader's. With that rule
removed from the real program, the member in `test_old_disk_never_applies_its_uncommitted_entries` never served again.

**Forgotten terms and votes.** With five members, a deposed leader can sit outside the barrier's quorum with an entry
that one follower has acknowledged. A member that has forgotten the later term gives it the third acknowledgement, and
a client is told of a commit that is lost. A forgotten vote likewise elects two leaders in one term.

| Option | Verdict |
|---|---|
| Require every other member in the barrier | With five members and one dead, no other could restart |
| A new identity whenever a member is unreachable | Brings back the membership changes |
| Keep the member from voting until it has caught up | etcd has no switch for it, and it dials its peers itself, so it would take a proxy |
| Append a `HardState` record with the barrier's term to the log | Chosen. About 50 lines beside the parser. An empty disk gets a log of three records with its old ID, so it needs no membership change either |

The restarted member can vote before it has caught up. That decides nothing, since each quorum also has a member with
the barrier. It answers no client before, because reads and writes go through the leader's commit index.

## Without a quorum

| Option | Verdict |
|---|---|
| Start all members together | The old disk and the lagging member can win the election |
| `--force-new-cluster` on the newest | It drops entries past the stored commit index, which etcd does not fsync. Kept as the operator's last resort |
| Start exactly a quorum, newest log first, beside whoever still runs | The first design's rule. A survivor may be a leader or candidate that counts on the old disk's past |
| Ask the survivor for its term | Its status has the term of the last applied entry, and a member that has never had a quorum serves no status |
| Stop the survivors, then start exactly a quorum, newest log first | Chosen. All terms are then on disk. It costs a few seconds when two members die together |

A stopped etcd cannot be asked for its log position, so the supervisor reads the write-ahead log, checking each CRC so
that a torn tail does not count. It answers on the peer port while etcd is stopped, which needs no further port.

A new cluster needs two steps. If a member started as soon as it saw that all were empty, the others would see "one
runs, and my disk is empty", which is also what a lost disk looks like.

## A quorum of the wrong cluster

"The others commit without me, so they need nothing of mine" assumes that they are the same cluster. If every machine
boots without its data disk, the members agree on a new, empty cluster. An operator who then mounts the disks and restarts
one member after another made each of them move the real data aside and join the empty cluster. The next restart would
have deleted the last copies.

| Option | Verdict |
|---|---|
| Refuse to join a quorum whose log is behind the own one | A new cluster can have a higher term than an old, stable one |
| Compare etcd's cluster IDs as they were | They are a hash of the addresses and a fixed token, so the two clusters had the same ID. etcd itself would have mixed their logs |
| An ID of our own, in a key and in a file | A member without a quorum cannot read the key, and etcd would still mix the logs |
| A random token for each bootstrap | Chosen. The ID is then in every log and every reply, and survives `--force-new-cluster` |

The members already agreed on a bootstrap in two steps, so the flag of that agreement became the first member's token.

## The model

`startup_model.cc` searches breadth first, and calls the product's `startup_rules.h` for every decision. In each state
any member may crash, or return with any earlier log and term. From each state it also runs a fair schedule without
faults, which must end with every member serving.

| Members | New terms | New entries | Other bounds | States |
|---|---|---|---|---|
| 3 | 2 | 4 | | 43,238,990 |
| 3 | 3 | 2 | 3 campaigns | 14,699,874 |
| 3 | 1 | 2 | One supervisor at a time acts on a partly stale view | 9,957,675 |
| 5 | 1 | 2 | | 12,176,536 |
| 5 | 1 | 2 | From a state with a deposed leader; 1 crash, 1 campaign | 5,611,396 |

None has a violation. Five members with two new terms from the initial state did not finish in 8 minutes and 9 GiB,
even with one crash, which is why the last row starts later.

| Without | The model finds |
|---|---|
| The barrier; waiting for every member; the full stop; newest log first; exactly a quorum | A lost commit |
| Showing as unreachable during a barrier; the second view before a start | A lost commit |
| The raised term after a barrier (five members) | A lost commit |
| The raised term after a full stop | Two leaders in one term |
| The new leader | A wrong entry applied |
| A new leader after etcd has exited; survivors that stop | No recovery |

The second view was not in the design on paper. The model found two supervisors that each came next in a view of their
own, read at different times, so that three members ran instead of two. Each now hides before it looks again.

The model leaves out the first start of a cluster, learners, snapshots, and a message that is delivered after its sender
has stopped. It damages one disk at a time. On paper, five members can lose a commit if two disks fail in turn while a
third member is frozen in the middle of a campaign; `status` reports a problem throughout.

## Directories of the first design

They can hold a marker, a learner's log, or a membership of two voters. A marked log counts if it has its own committed
promotion. A member without data may complete a quorum under the ID that a running member lists for it, unless a
majority of the disks is lost.

To check that, clusters of 307d16b were killed at random moments of a rejoin, half or more then lost one disk, and the new
program started them. One of the first 24 never elected a leader: a former learner had taken the second place in the
quorum. The log fitted two causes, a member list that was still being replayed, and a promotion that only the learner
knew to be committed; neither could be reproduced on purpose. A member without data now waits for a stable list, and a
member follows the first only if that one lists its ID. With both rules, 60 of 60 such clusters came back whole.

## Leader kills

200 kills in a row with three members, under four writers on two mounts. Every other kill took the supervisor too. Each
came 0 to 1.2 s after a member had committed as leader, whether or not the last victim was back.

| Run | Full stops | Commits | Without a leader: median, longest | Slowest commit |
|---|---|---|---|---|
| Before the two rules above | 90 | 4,937 | 3.1 s, 10.4 s | 41.9 s |
| With them | 86 | 5,298 | 3.1 s, 9.5 s | 40.9 s |

No acknowledged write was lost, no call failed, no operator acted, and every member kept its ID and its directory. The
slowest commit spans several kills, probably because a client that backs off misses a leader that lives for an instant. The load
average was 30 to 175 on 32 cores. These were process kills, not power losses.

# A frozen etcd leader costs one election

## Problem

With the leader frozen, one `open` took 8.5 s, though an election takes 1.5 to 3 s. The client only had timeouts: 1 s at each
member in turn, the frozen one included, then 2 s, and so on. etcd 3.4.16's source shows what each request meets.

| Request | What etcd does |
|---|---|
| An update at a follower that still has the old leader | Forwards it and waits. A new leader does not end the wait; only the timeout of 5 s plus two election timeouts does |
| An update at a member with no leader | Holds it until there is one |
| The read at the head of a member's read loop | Fails it when the leader changes |
| The reads queued behind that one | Asks the new leader for a read index at once. A leader drops that request until it has committed in its term, and the loop then waits the same 8 s. **The member serves no read meanwhile**, while its status is healthy. Fixed in 3.4.20 |

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts, or hedged requests | Not built: a busy etcd would get every request several times |
| A shorter election timeout | Not built: the time was lost after the election, and a slow disk would cause more elections |
| Every host polls the leader all the time | Not built: 600 idle hosts would load etcd for a rare event |
| While a request is slow, ask another member for the term, and resend when it has risen | Chosen |

Every reply carries the term, so a client knows under which leader it sent a request. The term in a reply is that of the last
applied entry, so it rises only once the new leader works. This adds at most one copy of a request per election, and none on a
cluster that is only slow. The copy is the same resend as after a timeout, so the rules that apply a commit once are unchanged.

Probes were at first bounded per process: one every 200 ms, none within 0.5 to 1.5 s of a reply, since no election ends that soon,
and none to a member for four times as long as its last one took. Those bounds have unit tests; a busy etcd was not measured.

## Figures

Three members on one disk and six mounts on one machine, at a load average near 100 on 32 cores. Five freezes of the leader for
each column; elections took 1.6 to 1.9 s at the median. Seconds beyond the election's end, as median and maximum:

| | Timeouts only | Resend on a new term | Also reads through the log |
|---|---|---|---|
| `open` | 1.28, 2.00 | 0.00, 1.17 | 0.07, 0.24 |
| A first write, which needs an upload pin, and `fsync` | 1.46, 2.77 | 0.04, 0.08 | 0.06, 0.24 |
| `fsync` of uploaded data | 1.34, 4.53 | 0.05, 1.12 | 0.03, 0.16 |
| `stat`, 16 per freeze | 0.85, **7.71** | 0.03, 1.15 | 0.03, 0.24 |
| The whole next cycle of a host that was idle | 2.03, 2.06 | 0.16, 1.05 | 0.16, 0.24 |
| Transactions sent again, in all | 230 | 167 | 143 |

The idle host started right after the election, and paid the 100 ms after which a request counts as slow. Within 5 s its
heartbeat pays that instead.

## Wrong guess

We blamed the lost proposals and the doubling timeouts alone. With those fixed, an idle host still took exactly 1.01 s: it knew
the new term, and its read went to a healthy member whose read loop was stuck. If both survivors are stuck, no
choice of member helps, which fits the 7.7 s above and is the likely case with hundreds of hosts. A read nested in another
transaction is a proposal and bypasses the loop, so a client sends its reads that way for 15 s after it learns of a new term.

A slow reply also used to move a client to any member that was healthy at the last probe, such as the frozen one. A new term now
clears that knowledge.

## The supervisors start the election

The election itself then was the stall: 1.5 to 3 s, against a cycle of 3 s. A planned stop cost as much, because etcd passes the
leadership on only after its clients have disconnected. A leader that paused for less than the timeout kept its role.

| Option | Verdict |
|---|---|
| An election timeout of 0.5 s | Not built. It still takes up to 1 s. Heartbeats wait for the leader's `fsync`, so any stall of a disk or machine that long would depose it |
| `MoveLeader` | Needs the leader. Used for a planned stop, and for a leader that keeps pausing |
| Send a follower the Raft message with which a leader names its successor | Chosen for a silent leader. It skips only the pre-vote and the lease of votes, which the model of the start-up leaves out anyway |

A supervisor acts if the leader's peer port is silent for 0.4 s or refuses, a quorum of followers answers promptly before and after that
time, and none of them completes a linearizable read. So a pause of the whole machine, or one broken link, starts nothing. That port answers
without the disk. Each supervisor sends the same messages, with the term in them, so two cannot split the vote. This depends on etcd's
peer protocol; if that changes, the election timeout remains.

Clients had to follow: they now probe after 100 ms, since an election can end at any time. The log service of a frozen machine cost
another 0.7 s after the election, so the first confirmation in a new term pings it first.

`python -m bench.time_metadata_faults`, on one machine at a load average of 100 to 700. The victim has both the leader and the primary log
service. The longest cycle of 4 KiB, in seconds; each value is one run, and those after the change are of successive commits.

| Fault | Before | After |
|---|---|---|
| None | 0.05 | 0.04, 0.03 |
| etcd killed | 2.04 | 0.39, 0.49 |
| etcd frozen | 1.77 | 0.66, 0.55 |
| Log service frozen | 0.76 | 0.77, 0.78, 0.74, 0.76 |
| Node killed | 2.70 | 0.32, 0.62 |
| Node frozen | 2.73 | 0.86, 0.81 |
| Node restarted | 1.93 | 0.04, 0.04 |
| Pauses of 0.8 s: the end of slow cycles | Never | 5.0, 0.8 |
| Pauses of 0.3 s: the same | Not run | 9.5, 9.2 |

A cluster on the shared disk kept its term through 25 minutes and 12,631 cycles at a load average of 88 to 727.

With pauses of 0.3 s, moving the leader alone changed nothing, because the log service paused too. The first rule against that failed as well:
its ping followed a read from the same pausing machine, and its period of 1 s resonated with the fault's.

The detector of a pausing leader had the same fault, and once missed pauses of 0.25 s for a minute in its test. It now counts slow pings too; the table predates that.

A run with 2,000 mounts on many machines, before these changes, showed two more costs. Each host found the dead log service by its own
timeout, minutes later; a commit's transaction now reads the list of services. And no commit ended for 13 s, while etcd answered "too many requests". The
likely cause is that every read went through the Raft log for 15 s, which only etcd before 3.4.20 now gets. That run was not repeated.

## Limits

- A frozen follower causes no election, and costs its clients one timeout of 1 s.
- A process that has had no reply yet knows no term, and relies on the timeouts.
- A leader whose disk hangs still answers pings, and takes the election timeout. One whose disk is slow should count as pausing, which was not tested.
- While etcd is overloaded, a client probes only every 1.5 s.

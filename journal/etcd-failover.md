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

Probes are bounded per process: one every 200 ms, none within 0.5 to 1.5 s of a reply, since no election ends that soon,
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

## Limits

- A frozen follower causes no election, and costs its clients one timeout of 1 s.
- A process that has had no reply yet knows no term, and relies on the timeouts.

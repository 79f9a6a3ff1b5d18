# A fleet simulator that runs the product's policies

## Problem

The target is a p99 under 13 s for 600 hosts that write 25 GiB over 25 Gbit/s. The machines at hand have one core and 200 Mbit/s.
A prototype simulator had its own copy of each policy and no packet loss. It fell short of the measured tail, so a random delay of
150 ms per fragment was fitted. It then blamed the put window, and real machines refuted that: the cause was
[retransmission timeouts](send-window.md). A fitted parameter had matched the number and hidden the mechanism.

## Design

- **The product decides.** Its planners and policies take a clock and do no I/O, so an event queue can drive them. The glue that has
  threads (`RequestGroup`, `NodeClient`, `ChunkUploader`, the HTTP call) is written a second time, and can drift from the original.
- **TCP has segments, drops and timeouts.** Each link is a queue that drops what would wait too long. A later acknowledgement reveals a
  loss; otherwise a timeout of 200 ms does, and doubles. There is no pacing and no tail loss probe. At the real size a fragment is one
  segment and queues are lossless, since a cycle has 120,000 fragments.
- **Every acknowledged chunk is audited** apart from the planner: k+m distinct nodes, and at most m in a rack.
- **Placements are cached,** for 80 groups per node. That needed the only hook in the product, an overload of `begin_round`.

A 25 GiB cycle costs 2 to 3 s of CPU time, with a flat profile. So full-size runs measure 30 to 300 cycles of a 600-host fleet, and
long runs divide sizes and rates by 32. Such cycles vary more in size, so only their ratio to the link time carries over.

## Calibration

Nothing was fitted: each value below was chosen before the first run and never changed. The measurements of the second table were known,
though, and so was their cause, which decided what the model contains.

| Parameter of the test machines | Value | Source |
|---|---|---|
| Link, its queue, packet size | 200 Mbit/s, 50 ms, 60,000 bytes | The test network |
| Congestion window | 4 packets | Seen with BBR on those machines |
| Page faults per cycle with 0.2.0 | 0.4 s | Measured on later code, before memory was kept resident |
| Open and commit; sync | 0.15 s; 2 ms | Measured on one machine |
| Round trip; random delay of a reply; payload share of a link | 2 ms; 3 ms; 99.5% | Guesses |
| Encoding rate; disk rate | 128; 256 MiB/s | Guesses, far above the link's rate |

| p50, p99 in seconds; 600 hosts and 96 nodes unless stated | Measured | Simulated | Error of the p99 |
|---|---|---|---|
| 0.2.0, three seeds | 10.5, 13.8 | 9.8 to 9.9, 12.3 to 12.7 | −8 to −11% |
| With 8 puts in flight | 9.8, 13.9 | 9.8, 12.4 | −11% |
| With 8 puts and 12+3 | 9.1, 13.2 | 9.2, 13.5 | +2% |
| 0.2.0, a node frozen and one at a tenth (measured with a frozen etcd leader too) | 11.7, 16.0 | 10.3, 14.3 | −10% |
| 0.2.0, all start at once | 57.5, 70.4 | 56.8, 64.0 | −9% |
| Send window and 12+3; 64 hosts and 32 nodes | 7.3, 9.7 | 7.7, 9.6 | −1% |

"0.2.0" is the code of 0.3.0 with 4+2, four puts, and no send window, alternates or down list. The simulator reproduces what the prototype got
wrong: more puts do not shorten the tail, and a wider code worsens its ratio to the link time. With 4+2 it is too optimistic. Much of
the p99 is the size of the largest cycles, and over each cycle's link time the first row is 1.26 where 1.49 was measured. So it
explains about half of that excess. It has no CPU contention, no new connections, and no retransmission of a packet that was merely late.

**A prediction,** written down before the current code ran on 600 hosts with a cycle every 76 s: a p50 of 7.7 to 7.8 s and a p99 of
9.9 to 10.1 s (three seeds). With a node frozen and one at a tenth, 7.7 and 10.1 s; with bf16, 5.3 and 6.8 s.
The first measurement was 9.0 and 15.0 s, because the model of TCP has no [tail loss probes](send-window.md#600-hosts). Once those no longer
shrank the window, the three cases gave 7.5 and 9.7 s, 7.7 and 10.1 s, and 5.2 and 6.7 s.

## What it showed

The figures at the real size are in [sizing](../docs/sizing.md). No run had a chunk on fewer than k+m distinct nodes.

**Two hedges could overfill a rack.** With replies delayed by a random 100 ms, 9 of 148,000 chunks on 12 nodes in 4 or 5 racks had three
fragments of 4+2 in one rack. A hedge moved a fragment's count to its new rack, a second hedge took the vacancy, and the first request
then succeeded after all. Now each pending attempt counts in its rack. Three versions of the test passed without the fix, because the
race needs suspect nodes that change between the hedges. Five such chunks remained, because a hedge went to a full rack if no healthy node
was left elsewhere. It [now waits](bugs/slow-rack-leaves-chunk-in-one-rack.md).

**The loss of a rack stops a cycle for 0.65 s,** which is 1.39 link times at 100 Gbit/s where the prototype gave 1.21 to 1.26. We blamed the
64 failover tokens, since 128 puts have 180 requests in one rack. That was wrong. For cycles of 12 GiB that take 1.66 s without the fault:

| Change | Slowest cycle, two seeds |
|---|---|
| None | 2.30, 2.31 s |
| 256 or unlimited tokens | 2.29, 2.31 s |
| A ping is overdue after 100 ms in place of 500 | 1.89, 1.90 s |

The 500 ms stay. One retransmission takes 200 ms, simulated pings are never lost, and eager hedging has caused
[a collapse](fleet-overload.md) before.

**The send window does not help behind a very short queue.** One host at 25 Gbit/s, with 9,000-byte packets:

| Queue before drops | 25 ms | 5 ms | 1 ms |
|---|---|---|---|
| Without the send window | 12.0 s | 13.4 s | 14.0 s |
| With it | 12.0 s | 12.3 s | 14.0 s |
| With it, reacting to loss alone | | 12.3 s | 13.7 s |

Its delay threshold of 16 ms is thus not the main cause. Our untested guess is its poll interval of 1 ms, which makes each burst of grants
as long as that queue. Real TCP paces such bursts and the model does not, so this needs a measurement before any change.

**Bursts of random starts decide the size of the store.** A first run of 100 cycles at 70% load and 100 Gbit/s gave 1.28 link times; runs of
1,800 give 1.47 to 1.65, and 300 full-size cycles with another seed gave 1.58. At 25 Gbit/s and 70%, random starts and a lost rack are
each harmless, but together they give 1.84. The sizing table therefore recommends 55%, where they give 1.08.

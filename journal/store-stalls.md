# Hiding a store fault from the cycle

## Problem

A cycle at 100 Gbit/s takes 3 s, so a fault may add about 1 s. The hedges had been tuned against [a storm](fleet-overload.md), and waited for 2 s and more.
`python -m bench.time_stalls` has four hosts fill their links, which is 55% of twelve nodes in four racks with 4+2. A healthy cycle takes 1.7 s, and the longest 1.8 s.

## Causes

They were found by logging every attempt of each slow put.

| Fault | Cause | Change |
|---|---|---|
| Hung disk, a read | A lone get had nothing to be compared with | It is hedged 0.5 s past its threshold if a ping was fast and the node has completed no get |
| Hung disk, an `fsync` | One straggler did not make a node suspect, and the 1% budget was soon spent | A node that completes nothing for 0.2 s past the threshold, and reports no queue, is suspect at once |
| The same, up to 9 s | The last data fragment is shorter. Alone in its size class at the end of a cycle, it was never compared, and never hedged | A larger sibling counts |
| Slow rack | The threshold is three times a latency of 0.4 s, most of which is the sharing of the host's own link | A put is late 0.2 s after the link could have sent everything, if the link is now underused |
| | Each hedge went to the other candidate, in the same rack, and waited again | It leaves a rack with two late nodes. A silent node's rack is pinged at once |
| | Losses on the slow paths shrank the [send window](send-window.md) to 48 KiB, and the slow uploads, being the oldest, then got all of it | A late upload neither counts against the window nor shrinks it |
| | The down list took only a fifth of the nodes as slow | A third |
| Return after an outage | Requests waited on dead connections for TCP's backoff or a timeout, and the anchor's timeouts had doubled | New connections are tried beside the old ones |

## When is a put late?

One to three runs each on a loaded machine. The simulator's column is the extra bytes of six new hosts on slow links, with no fault.

| Rule | Hedges with no fault, of all fragments | Longest cycle with a slow rack, s | Simulator |
|---|---|---|---|
| Before | 0.5% | 4.3 | 0.1% |
| Only the rules for a hung disk | | 3.8, 4.6 | 0.4% |
| Past the usual latency, once half of the host's bytes are acknowledged | 4.7%, the whole budget | 3.9, 4.7, 2.3 | |
| The same, and a late upload leaves the send window | 4.7% | 2.7, 2.3, 2.3 | |
| The age, weighted by how far the host's bytes in flight have fallen | 2.5% | 2.3, 2.3, 2.5 | 4 to 6% |
| Past the time in which the link could have sent everything | 5% | 2.8, 3.6, 3.7 | 0.6% |
| **The same, and only while the link is underused** | 1 to 2.5% | 2.1, 2.5, 2.7 | 0.5% |

The rules that spend the budget in good times have none left for the fault, so this one may not take the last 48 tokens. Halving the threshold at a suspect node made things worse under heavy
loss (2.7 link times against 2.3, over 120 seeds), and was removed. The first guess, that puts wait in the send window, was wrong: the window grows until there is loss, so they share the link in TCP.

## Result

The longest call in seconds, on a loaded machine; one or two runs each. The runs before are of release 0.4.0, or of the commit before these changes.

| Fault | Call | Before | After |
|---|---|---|---|
| None | Cycle; cold read | 1.7 to 2.0; 0.1 to 0.3 | 1.8 to 1.9; 0.1 |
| Hung disk | Cycle; cold read | 3.1, 4.1; 3.9, 6.8 | 1.9, 2.0; 0.7, 0.7 |
| A rack that one host cannot reach | Cycle | 2.4, 2.9 | 2.5, 2.0 |
| A rack at a tenth of its links | Cycle | 2.7, 4.3 | 2.2, 2.5, and the last row above |
| Planned restarts | Cycle | 2.0, 2.2 | 1.9, 1.8 |
| The store's return | The end of a blocked cycle; of a small commit; of a read | 2.4, 3.0; 2.4, 6.0; 1.1, 3.6 | 2.8, 4.1; 0.6, 0.5; 0.4, 0.3 |

A blocked cycle still has up to 1.7 s of its own to send. The simulated fleet at 114% load sends no extra byte, before and after.

## What remains

- A slow rack often costs more than 1.35 times. Until its puts have outlasted the others, a node at a tenth of its link gives each of them about the share that they get of the host's link anyway. A healthy
  put that loses a packet takes 0.4 s longer too, so an earlier verdict spends the budget, as the table shows.
- After an outage, small commits and reads resume within 0.6 s, but one blocked cycle needed 4.1 s. The cause was not traced; the send window, which the outage shrinks, is the first suspect.
- Under heavy loss without a send window, the simulator sends 10% more bytes in place of 3%, within the budget, in the same time.
- A get does not use a node that is listed as slow while a late get still runs. A hung disk during such a listing delayed a read by 3.9 s.
- `SimulatorTest.SendWindowPreventsTheTailOfRetransmissionTimeouts` holds for its seed only. Its scenario exceeds the limit with two thirds of all seeds, before and after these changes.

## On a quiet machine

`bench.time_stalls` and `bench.time_rebuild`, three alternating runs of release 0.4.0 and commit eba90855 on 32 idle cores, with five clusters at once. The longest healthy cycle took 1.73 to 1.88 s.

| Case | Release 0.4.0 | Now | Goal |
|---|---|---|---|
| Hung disk: the longest cycle, s | 3.70, 3.23, 2.68 | 2.08, 1.90, 1.80 | 1 s more |
| Hung disk: the longest cold read, s | 7.17, 7.89, 0.60 | 0.68, 1.07, 0.67 | 1 s more |
| Unreachable rack: the longest cycle, s | 4.29, 3.99, 2.70 | 2.16, 2.17, 2.25 | 1.35 times |
| Slow rack: the longest cycle, s | 4.73, 3.35, 5.56 | **2.45, 2.42**, 2.34 | 1.35 times |
| Planned restarts: the longest cycle, s | 1.92, 1.79, 1.80 | **2.02**, 1.93, 1.80 | 0.2 s more |
| The store's return: until the blocked cycles end, s | 2.82, 3.19, 2.71 | **3.68**, 2.21, **7.37** | 3 s |
| The store's return: until the blocked reads end, s | 5.00, 0.03, 5.10 | 0.20, 0.75, 0.41 | 3 s |
| Idle rebuild: share of the links | 0.14, 0.12, 0.12 | 0.66, 0.68, 0.76 | 4 times |
| Loaded rebuild: share of the links | 0.07, 0.08, 0.06 | 0.22, 0.21, 0.23 | 2 times |
| The cycle's p99 during that rebuild | +17%, +18%, +31% | +8%, **+23%**, +7% | +10% |

A cycle that waited for the store's return ends later than in the old release in two of three runs. The cause was not traced.

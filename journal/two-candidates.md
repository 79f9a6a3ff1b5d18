# Two candidate nodes for each fragment, and a wider code

A put ends when its slowest fragment does, and hashing gave a slow node as many fragments as a fast one. The only escape was a
hedge, which sends the bytes twice, and repair then moved the fragment back. A wider code sends 15% fewer bytes but meets more
slow nodes, so it needed a better escape first.

## What lost in simulation

A fragment-level simulator ran 600 hosts against a store at 70% load. The figures are the p99 cycle over the link time with
100 Gbit/s hosts, from one seed. At 25 Gbit/s most rows are between 1.07 and 1.2. *Uneven* gives a third of the nodes a third of the
speed, *rack* loses one of ten, and *pauses* stops every node for 200 ms about every 10 s.

| One change to hashed 4+2 | Healthy | Uneven | Rack | Pauses |
|---|---|---|---|---|
| None | 1.11 | 2.30 | 1.21 | 1.26 |
| 8+2 | 1.12 | 4.08 | 1.47 | 1.83 |
| 12+3 | 1.13 | 5.00 | 1.49 | 2.03 |
| 16+4 | 1.13 | 5.89 | 1.48 | 2.38 |
| Best of two whole placements | 1.11 | 3.06 | 1.21 | 1.20 |
| Best of four | 1.11 | 1.73 | 1.18 | 1.17 |
| Any 6 of 8 nodes | 1.11 | 1.43 | 1.16 | 1.16 |
| Best of two copysets | 1.11 | 2.95 | 3.81 | 1.51 |
| **Two candidates per fragment, by the host's own bytes** | 1.11 | 1.20 | 1.16 | 1.17 |
| The same, by the load in replies | 1.12 | 1.12 | 1.23 | 1.24 |
| The same, by load reports each second | 4.20 | 3.02 | 6.21 | 4.84 |
| Exact node weights | 1.11 | 1.11 | 1.21 | 1.26 |
| Nodes serve the oldest cycle first | 1.11 | 2.19 | 1.21 | 1.26 |
| Credits of 16 MiB a node | 1.13 | 2.22 | 1.22 | 1.23 |
| No hedging | 1.11 | 37 | 5.00 | 2.71 |
| A shared list of down nodes | 1.11 | 2.30 | 1.18 | 1.26 |
| 128 puts in flight | 1.11 | 1.37 | 1.20 | 1.17 |

Nearly every whole placement contains a slow node, so the choice must be per fragment. Periodic reports send all hosts to the same
nodes. Weights help only with a slowness that someone has configured. Encoding on a store node would shorten a cycle by 21% while the
nodes' links have room, and lengthen it by 75% when they do not.

| 12+3 with candidates, the list and 8 to 128 puts | Uneven | Rack | Pauses |
|---|---|---|---|
| All of it | 1.16 | 1.21 | 1.19 |
| Without alternates | 2.33 | 1.42 | 1.26 |
| Without the list | 1.16 | 1.36 | 1.19 |
| With at most 56 puts | 1.40 | 1.23 | 1.42 |
| Without hedging | 1.16 | 2.39 | 1.23 |

The simulator also blamed the window for the tail of the real fleet. That was wrong: on 699 machines, eight puts and 12+3 moved the
median from 10.5 to 9.1 s, and the p99 only from 13.8 to 13.2 s. It has no packet loss, which [was the cause](send-window.md).

## What each change gains on one machine

Twelve nodes with 4+2, eight throttled to 30 MiB/s and four to 10 by `cluster fault`, and one cycle of 320 deltas. The share is the
useful bytes with parity over the sum of the rates. Three runs each, on a busy machine.

| Version | Share | Hedges |
|---|---|---|
| Before | 69, 70, 73% | 308 to 342 |
| Everything but alternates | 65, 67, 74% | 286 to 322 |
| Alternates, chosen by unacknowledged bytes | 84, 87, 87% | 184 to 186 |
| **Chosen by those bytes over the node's rate** | 94, 97, 98% | 0 to 9 |
| The same with a minimum of 4 puts, not 8 | 92, 98, 98% | 3 |

The simulated rule fell short. Equal backlogs take three times as long at a slow node, which is exactly the threshold of a straggler,
so those nodes were hedged and then avoided. Switching both reactions off gave 96% too, but they are needed for real faults.
Dividing by the rate equalizes the latencies instead. The new fragment's own size is left out, so idle nodes tie, and a slightly faster disk does not
fill first.

**The window.** With 500 ms of latency on one of six nodes, every put exceeded a target that was computed from the nearest node. The best
of three cycles of 340 MiB took 14.3 s with a minimum of 4 puts, 7.2 s with 8, and 1.6 s with a target from the farthest node of each
put. With that latency on all six nodes it takes 2.1 s. Our first estimate of a node's round trip, its lowest ping in five minutes, brought the
collapse back as soon as idle mounts pinged every node, because it kept the value from before the fault. It now spans two pings.

**128 puts** need 146 upload threads and 1 GiB of staging memory, and neither does much alone. With 300 ms of latency and discarding nodes, one
run gave 450 MiB/s before, 460 with the memory, 520 to 590 with the threads, and 810 to 840 with both. With 20 ms on a busy machine, three runs showed no gain
above the noise, and these costs: a peak of 1.4 GiB in place of 0.75, about 4% more CPU time, and a first cycle that was slower in all nine comparisons
that we made, presumably from touching new memory.

**Read hedges.** A hedge reads k fragments for one, and the rules that fire after a long wait needed no token, although under overload
every wait is long. Eight mounts read 512 KiB at a time from twelve nodes of 4 MiB/s:

| Version | Bytes received per byte read | Seconds |
|---|---|---|
| Before | 1.32, 1.36, 1.38 | 15.4 to 16.5 |
| Without the budget (but with the release's other changes) | 1.06, 1.13, 1.14 | 11.2 to 11.4 |
| With a budget of 5% under overload | 1.03, 1.05, 1.05 | 10.8 to 12.4 |

A permanent budget would make small reads wait for one slow node in an idle store, so it applies only while a quarter of the
replies are delayed.

## Pairing within racks

The simulated design checked the rack limit at each put, and lost most of its choice where racks have no spare room: 2.49 for uneven
nodes in five racks. An alternate in its primary node's own rack needs no room, so the replay pairs those first, and an alternate that could
still overfill a rack is replaced by one from its primary node's rack. Every choice is then safe in advance, and neither repair nor `status` has to look
at a chunk to know that. The price: a failed rack often takes both candidates, and those fragments go to fallback nodes as before.

A join of a 51st node displaces 1.41 times the minimum without racks, 1.25 with five and 1.59 with ten. Placing 15 fragments on 100 nodes in ten
racks takes about 140 µs, against 55 µs without alternates.

One cost showed only on live nodes: a primary node that a join demotes often stays the fragment's alternate, and keeps it. In three racks, a tenth
node received 80 and 32 MiB of a cold file in two rounds, where its share was 128. Rewritten data evens that out; cold data does not.

Concurrent repair passes stay safe through a fixed rank: primary node, alternate, the rest. The model of the pin protocol loses a
chunk in five steps if the two candidates are equals.

## Parity of short chunks

A stride is whole 64 KiB blocks, and already the fewest that k fragments allow. So 12+3 stores 1.28 times a chunk of 4 MiB or
2.7 MiB, not 1.25. A stride of 4 KiB would send 2.6% less for random deltas and 2.9% less for bf16 (calculated), but needs a new fragment
format in which a hashed block spans two nodes. Rounding the stride down would use up to 16 data fragments, more than five racks
can protect. We built neither.

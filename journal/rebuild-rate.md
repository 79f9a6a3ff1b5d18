# How fast to rebuild a node

## Problem

Rebuilding one of the fleet's 100 nodes with 12+3 reads and writes 118 TiB: 11 hours at the default 32 MiB/s a node. The target of 90 minutes needs 232 MiB/s, or 8% of a 25 Gbit/s
link (calculated), and may raise the cycle's p99 by a tenth. The same default has to suit links of 200 Mbit/s.

## Options

| The rate comes from | Problem |
|---|---|
| A higher constant, or the interface's speed | Wrong for a shaped or virtual link, and blind to the CPU |
| A fifth of one transfer's throughput, as [before](fleet-repair.md) | On a fast link, one transfer measures latency |
| The peak of the clients' traffic | An idle cluster has none |
| **The throughput of a batch of up to 32 concurrent chunks** | Bursts |

A node runs half a second's worth at full speed, and then pauses so that it uses a sixth of what it achieved. It starts with one chunk.

## Limited links

Twelve nodes with 4+2 were in network namespaces, each limited to 200 Mbit/s both ways. Eight paced writers loaded them to 70%, and one node was killed. Each row is one run, with batches of a
whole second, which at these rates are also one chunk.

| Cycles | Repair rate a node | Healthy: p50, slowest | During the rebuild |
|---|---|---|---|
| 24 of 144 MiB | The earlier pacer | 9.43, 10.01 s | 9.59, 9.96 s |
| | Adaptive: 1.9 to 2.8 MiB/s | 9.28, 9.44 s | 9.49, 9.99 s |
| 56 of 32 MiB | 64 KiB/s, as a control | 1.88, 2.05 s | 1.91, 2.13 s |
| | 1 MiB/s | 1.87, 2.03 s | 1.94, 2.46 s |
| | Adaptive: 1.9 to 2.3 MiB/s | 1.89, 2.08 s | 2.04, 2.61 s |

The rate settles at about a tenth of the link. The 25% on short cycles first suggested a smaller share, but half the rate costs almost as much, and long cycles lose the same
half second. It is the burst of one chunk, 170 ms of that link, meeting the end of a cycle.

## The first version was too fast for small stores

Nine nodes on one machine, with cycles of 0.05 to 0.1 s; the p99 during a rebuild over the healthy one, in three rounds:

| | No link limit | Each node serves 119 MiB/s |
|---|---|---|
| The earlier pacer | Not repeated | 1.04, 1.06, 1.18 |
| Batches of a second, up to 1 GiB/s | 0.97, 1.48, 3.03 | 1.45, 2.48, 2.06 |
| **Batches of half a second, and no faster than needed** | 0.56, 1.13, 0.78 | 1.03, 1.94, 1.45 |

Above 32 MiB/s, repair is now limited to what finishes in `maintenance.rebuild_time`, one hour. That is about 350 MiB/s in the fleet.

The second column stays worse than before. Its injected limit covers what a node serves and not what it fetches, so a batch measures the sum of several nodes. Slow disks and
oversubscribed switches would do the same.

With that limit off, 15 to 17 nodes with 12+3 that shared 32 busy cores reached a median of 91 to 155 MiB/s each, and took 16 to 23 ms of CPU for a chunk. They rebuilt a node of a 4 GiB store in 2.9 to 4.3 s,
against 7.6 to 10.2 s before, which ran at twice the load average. The 232 MiB/s would take about one core of each node, and have not been measured.

## A window on delay replaces the batches

With a sixth of the bandwidth, an idle cluster used 13% of its links, and yet the bursts of whole chunks cost the cycle's p99 a fifth. Both follow from measuring by bursts.

A node now limits its repair bytes in flight, and adapts the limit to the latency of each fragment's get above the lowest one. It aims at 100 ms while no host has used the
node for 2 s, and otherwise at 10 ms. The hosts' own windows accept 400 ms, so they displace repair. On a slow link, one fragment already takes longer than 10 ms, so there the node
fetches one at a time and pauses for a multiple of the excess. The limit of `rebuild_time` now applies only beside hosts.

`python -m bench.time_rebuild idle loaded`: one of 30 nodes with 12+3 and links of 110 Mbit/s. One run each on a loaded machine, where a period has 50 to 140 cycles, so its p99 is the slowest or
the second slowest. The share is the time that the links need over the time taken.

| Pacing | Idle: seconds, share | At 55% load: share | Cycle p50, healthy and during the rebuild | p99 |
|---|---|---|---|---|
| Batches | 34.0, 13% | 8.7% | 1.59, 1.75 s | 1.85, 2.26 s |
| The window; a pause of half the excess | 7.0, 62% | 31% | 1.61, 1.74 s | 1.83, 2.27 s |
| A pause of twice the excess | | 25% | 1.58, 1.63 s | 1.78, 1.92 s |
| **Three times**, three runs with a smaller file | 3.4 to 5.2, 57 to 83% | 22 to 25% | 1.56 to 1.61, 1.61 s | 1.78, 2.00 s; 1.72, 1.92 s; 1.72, 1.83 s |
| Release 0.4.0 with that file | 27.7, 11% | 6.8% | 1.59, 1.68 s | 1.78, 2.63 s |

The p99 still rises by 6 to 12%, where 10% is allowed. That includes the death itself and the loss of one of a rack's three nodes.
Idle, the rest of the time goes to noticing the death, to three scans, and to the last shards: a node has only 14 chunks to rebuild here. The window's size on fast links and real disks was not measured.

## A code with cheaper repair

Calculated for 12 data fragments; none was built.

| Code | Fragments read for a lost one, on average | Bytes stored | Other cost |
|---|---|---|---|
| **Reed-Solomon, 12+3** | 12 | 1.25 | |
| The same, with partial sums along a chain | 12 | 1.25 | It relieves the one node that collects. Here every node collects, so each link carries the same bytes as before |
| Two local groups and two global parities | 6.75 | 1.33 | Every cycle takes 6.7% longer, a third of the allowance over its link time |
| Piggybacks on two of the parities | 9.6 | 1.25 | A new format. A degraded read of a block in a fragment's second half also needs the first halves |
| A Clay code with 14 helpers | 4.7 | 1.25 | A new format with 243 pieces of 1.4 KiB a fragment, so a degraded read of one block becomes hundreds of small ones |

At 278 GiB/s, the local groups' parity adds 23 GiB/s for ever, to save 48 of the 118 TiB of a rebuild: 35 minutes of that parity. They pay only if a node dies more often than that.
Piggybacks save a fifth, where pacing gave several times that with no new format. They are the next step if rebuilds across oversubscribed racks prove too slow.

## Order

After a loss, a scan rebuilds only the chunks with no spare fragment, and reports the least number of spares among the others. The next scan takes those. That costs one more listing for each level,
and needs no queue of 40 million chunks.

At the real size one group holds up to 16 GiB to rebuild, so a request now also ends in the middle of a group. A node's return ends the pass that rebuilds it.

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

## Order

After a loss, a scan rebuilds only the chunks with no spare fragment, and reports the least number of spares among the others. The next scan takes those. That costs one more listing for each level,
and needs no queue of 40 million chunks.

At the real size one group holds up to 16 GiB to rebuild, so a request now also ends in the middle of a group. A node's return ends the pass that rebuilds it.

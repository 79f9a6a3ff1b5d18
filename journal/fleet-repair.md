# Repair under load

Rebuilding a dead node may raise the cycle p99 by half. [docs/scaling.md](../docs/scaling.md) describes the machines. Each row
is one run.

## A fixed rate is wrong for some link

`repair_rate` is 32 MiB/s per node: 1% of a 25 Gbit/s link, but a third of what these nodes can receive. Repair has the lowest
priority in a node's admission queue, but that queue was empty: the bottleneck was the core and the link in front of it.

Lowering the default would make real clusters repair slowly, and a setting that must be tuned to the link is a trap. A node now
also limits repair to a fifth of the throughput that its own repair transfers achieve, which falls as the load rises. The floor
is 2 MiB/s.

64 hosts at 70% of the peak of 12 nodes, from 30 s after one node died and another was slowed:

| | p50 of each 10 s | Slowest of each 10 s |
|---|---|---|
| Before the faults | 1.3 to 1.4 s | 2.1 to 2.7 s |
| Fixed rate | 3.0 to 4.6 s | 5.6 to 10.6 s |
| Paced | 1.8 to 2.5 s | 3.5 to 6.3 s |

The paced version also had a hedge budget ([fleet-overload.md](fleet-overload.md)). The price is a longer rebuild.

## A pass that never ended

With 600 hosts, a hedge storm left many fragments on spares. One repair pass spent more than eight minutes moving them home.
A node stopped answering for two minutes of that time, and nothing was rebuilt, because only the start of a pass asks which
nodes are alive. A drain would have the same effect for hours.

A pass now moves fragments for 30 s, in a random order of shards, and then only rebuilds. In the next run, the pass that started
just after the faults took two minutes, because the slowed node is also a worker, and the rebuild began with the following one.
With 12 nodes, that pass took five minutes: it rebuilt 2,167 fragments, but left 3,126 chunks degraded, since it had begun before the
frozen node counted as dead. A slow node thus still delayed a rebuild.

## A slow node and a dead one

A slow node delays a rebuild in four ways, each with its own remedy:

| As | Remedy |
|---|---|
| The cause of a long pass, during which nobody notices the death | The coordinator asks for every node's status each 2 s, and starts again when one more is dead |
| The target of moves that come before the rebuild | The first scan after a death only rebuilds |
| A worker | An idle worker takes over a shard that is held for 3 s plus twice the mean. The limit doubles with each takeover, or one large shard would go round all workers |
| The target of rebuilt fragments | A node that the worker finds slow is the last fallback node that it picks |

Eight nodes on tmpfs with 512 MiB, `dead_node_timeout` 2 s; seconds from the kill until all fragments exist again, in three
runs on a busy machine. The remedies were measured only together.

| | 307d16b | Now |
|---|---|---|
| No slow node | 5.7 (one run) | 5.3, 5.3, 5.9 |
| One node limited to 0.5 MiB/s | 66.5, 52.6, 60.7 | 11.0, 9.6, 37.3 |

The 37.3 s run, at a load average of about 150, is not explained. Each worker has to find the slow node by itself, and a
transfer that it has already sent there is not hedged, so a slow node can still hold a batch for the 30 s of a step's timeout.

## An idle pass

Every pass listed every fragment, every 10 s. Each node now reports a token that changes with its index. If the tokens, the map and the missing nodes are those of a pass that
found no work, the pass ends there. The scrubber also started again a minute after it had finished, whatever its interval; it now waits.

## A long run with 12+3

63 hosts cycled on 32 nodes for 24 minutes, and one node was killed after 12 ([figures](../docs/scaling.md#collection-and-a-rebuild)).
The p99 rose by 22%, where the [pacing](rebuild-rate.md) was meant to allow 10%. The run cannot separate the rebuild
from the loss of capacity, and a second node failed unplanned 8 minutes later.

Two things in the log were unexpected. 14 compactions failed with "cannot read chunk", which is [explained elsewhere](compaction-pacing.md#a-store-node-is-down).
And the rebuild had not ended 14 minutes after the kill; a pass logged only at its end.

## Why that rebuild was long

The first guess was a pass that could not end under nonstop writes. It did not reproduce. The local cluster had 18 nodes with 12+3 on tmpfs, each limited to 24 MiB/s, 2 GiB of
static data, and eight writers at 60% of that limit, with collection every 2 s. One node was frozen. The machine was a busy Xeon with 32 cores.

**The rate explains it.** With `repair_rate` at 1 MiB/s, the bytes need 110 s, and the rebuild took 136 s, 10 of them to detect the death. The fleet's 16,372 chunks are 2.2 GiB for each
node. That takes 14 to 20 minutes at the [rates measured](rebuild-rate.md#limited-links) on such links, and 38 at the floor, without the second failure. The fleet's own rate was not recorded. It was not
raised, since the p99 already missed its target.

**The nodes' byte counts showed one defect.** Single workers stood still for 15 s or more. A rebuild's read also asked the dead node, and waited for its timeout when it found too few fragments,
as it does for a chunk that was swept after the listing. It now asks only the nodes that listed the chunk, and no worker stands still. Alternating runs:

| | Before | Only the listed nodes |
|---|---|---|
| Seconds to rebuild at 1 MiB/s, one run | 136 | 126 |
| Seconds at the adaptive rate, compaction off | 45, 50, 40 | 37, 34, 37 |
| The cycle's p99 meanwhile | 0.36, 0.35, 0.29 s | 0.32, 0.41, 0.31 s |
| Seconds at the adaptive rate, compaction on | 47, 47, 50 | 42, 35, 39 |
| The cycle's p99 meanwhile | 0.32, 0.34, 0.28 s | 0.51, 0.67, 0.50 s |

The last row is worse because the right column also has the compaction fix: before it, the death stopped compaction and its traffic. With all nodes up, that p99 was 0.35 to 0.73 s.

A scan now logs every 30 s. In the run at 1 MiB/s it predicted 79, 45 and 14 s when 82, 50 and 18 s were left.

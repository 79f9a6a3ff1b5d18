# A shared list of down and slow nodes

In a large fleet a host sends each node a few fragments per cycle. It needs seconds to suspect a node, and its penalty has expired by
the next cycle, so every host paid for every fault in every cycle. On 699 machines, a frozen node, a frozen etcd leader and a node at a
tenth of its link raised the p99 from 1.49 to 1.92 link times. An [earlier entry](fleet-overload.md) had guessed that sharing would gain nothing.

## How the list travels

| Option | Why not |
|---|---|
| In the placement map | Each change would be a new version, which fences deletions and restarts repair |
| An etcd key beside the map | A write, a poll by the nodes, and a read by each of 600 hosts; and nothing during an election, which a failed rack may cause |
| **In the heartbeats, and from there in every reply** | Chosen. It stores nothing, and a host has it after one round trip |

Every maintenance process sends heartbeats, since electing one would need etcd. A node repeats whichever list came last. A listed node is
only *suspect*: a put still uses it if no other is left, and only a host's own evidence changes the code or the number of copies.

## Finding a slow node

A ping says little about a thin link, so each node reports the median latency of its transfers, counting running ones with their age, and its
throughput. Latency alone would list the nodes at which the queues of an overloaded fleet collect, and all hosts would then hedge
their requests at once. A slow node has a high latency *and* a low throughput. A listed node gets no traffic and looks healthy, so it returns
after 4, 16 and then every 64 s, and each return delays some puts. Probing it with real bytes would avoid that for links, but not for disks.

## Measured

Twelve mounts each wrote 32 MiB every 5 s, staggered, to 16 nodes throttled to 12 MiB/s, with 4+2. One node was frozen and another
throttled to a tenth. The slow one was listed 1 to 2 s after the frozen one. Three runs of 48 cycles each, on a busy machine; seconds:

| Version | Median | p90 | Slowest | Hedges |
|---|---|---|---|---|
| Neither the list nor alternates | 1.26 to 1.29 | 1.70 to 1.96 | 2.3 to 3.2 | 152 to 166 |
| Alternates | 0.97 to 1.14 | 1.42 to 2.37 | 1.6 to 3.8 | 139 to 146 |
| The list | 0.77 to 0.81 | 0.98 to 1.03 | 1.8 to 2.5 | 82 to 87 |
| Both | 0.45 to 0.51 | 0.76 to 0.83 | 1.7 to 2.2 | 57 to 71 |

The list does little for the slowest cycle, presumably one that meets a fault before it is listed.

# Puts in a full store

## Problem

At 2b1ef4a, nonstop cycles on a 1 GiB file in a 4+2 store of 3,360 MiB gave `ENOSPC` after 86 to 215 cycles in 4 of 4 runs, although
the retained chunks needed 74% of the space. Garbage filled one node just before a collection. Clients then left that node out for up to 16 s,
long after the sweep, and wrote 3+2, 2+2 or three copies. Those filled the store sooner, until retained chunks alone filled it, and repair had
no space to convert them.

With one node dead and another full, a put counted the dead one as possibly having space. It failed with `EIO`, so no host asked for a
collection, and the automatic backup kept every removed file.

## Options

| When a node is full | Drawback |
|---|---|
| Avoid it for a shorter time | Every put until the sweep still takes a smaller code |
| Take a smaller code only after the node has refused this very put | Each put leaves five fragments of 4+2 beside its 3+2 |
| Never take a smaller code | One small or foreign-filled disk of six stops a store that is nearly empty |
| Take it once a collection was in vain | Each host waits for a collection again and again while that disk stays full |
| **Take it only if more than m nodes have an eighth free** | With one full node of k+m, the last eighth of the others holds only small chunks |

Only the last was built. Hashing fills equal nodes to within a few percent of each other, so the rule separates a store that needs a
collection from one with an odd disk. A client asks the nodes only after a refusal, and at most once a second.

An unreachable node now offers no space.

## Result

The same workload ran 600 cycles with no error, once on six nodes and once on eight. The slowest took 1.4 s, and every chunk was 4+2 at the end.

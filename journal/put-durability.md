# What an acknowledged put must survive

## Problem

At 307d16b a put succeeded with k+1 fragments if no node was left for the rest. Six nodes with 4+2 have no fallback node, and a
request counted as late after as little as 100 ms. So with every node up and one of them slow, fsync returned, and the loss of two
disks before the next repair pass made the head unreadable. The tests missed it because each waited for a clean fsck before it killed nodes.

## Options

| With a node missing | Survives 2 more losses | Cost |
|---|---|---|
| k+1 fragments | No | None |
| Wait for k+m nodes | Yes | One dead node of six stops every writer |
| Two fragments on one node | No: that node counts twice | None |
| **Fewer data fragments, the same m** | Yes | 3+2 sends 1.67 bytes per byte in place of 1.5, and repair encodes the chunk again |

The last needed no format change, since each fragment already names its code and readers already search for other codes.

## Slow or gone

No timeout tells the two apart, so the thresholds follow the price of a wrong answer. Leaving a node out of a *smaller code* costs only
bytes, so 1 s of errors or 4 s without a ping reply is enough. Leaving out a *copy*, when m or fewer nodes remain, costs redundancy. That takes 10 s without a ping reply,
or errors that have lasted 1 s and that this very put has also met: a penalty from before the node's restart must not count, or puts would
stay short of a copy just after `status` has succeeded.

The first version never gave up on a node that answers pings. The existing test of a hung disk in a three-node cluster then blocked for good. A
node that completes no put for 40 s now counts as unreachable. That test's fsync takes about a minute, where it took seconds.

Waiting opened a new hole: a put that waits for one node holds old acknowledgements from the others, which may have lost their
disks meanwhile. It now asks again for those older than 2 s before it returns.

A full node is reachable. Three nodes of which one is full used to go on with two copies, and now give ENOSPC.

## One chunk under several codes

A put that changes its code leaves fragments of the first behind, and a conversion has both for a moment.

- **Reads** chose the code with the most located fragments and stayed with it, even if those turned out damaged. They now count only
  sources that have not failed and are not late.
- **Repair** looked at each code alone, so it would have kept both for ever. Codes are now ordered by (m, k), and a complete code
  supersedes only lesser ones. Deleting whichever is incomplete looks more natural, but two passes with different views of the nodes could then
  each delete the code that the other had just completed. The price is that a partial 4+2 stays beside a complete 3+2 until the sixth node returns.
- Repair converts only upwards in k and never changes m. A maintenance node with the default 1+2 must not turn 4+2 into copies.
  For the same reason it does not convert 4+2 to 3+2 when a node dies: that would rewrite the whole store, and then again.

## Cost

Six nodes on tmpfs, 256 MiB written and synced, with latency injected at one node. Three alternating runs on a busy machine, in seconds:

| Latency | 307d16b | Now |
|---|---|---|
| None | 0.56, 0.48, 0.75 | 0.56, 0.62, 0.62 |
| 100 ms | 0.75, 0.82, 0.92 | 0.64, 0.73, 0.94 |
| 1 s | 0.32, 0.60, 0.96, with fragments missing | 9.3, 11.2, 12.2 |

The last row is the price of the rule where no fallback node exists. The transfer window reads the delay as queueing and does not open:
about six chunks finish each second. A window that tells a distant node from a queue would recover most of it; that is not built.

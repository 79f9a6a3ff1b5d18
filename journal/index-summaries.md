# Repair, status and start-up with 35 million fragments on a node

## Problem

The fleet's store has 262 million chunks. With 12+3 on 100 nodes, that is 35 million fragments on each and 60,000 in a placement group.
Every put changed a node's token, so every repair pass listed every fragment. The [census](status-census.md) hashed the whole index for each
request, and listed everything once a node had missed a sweep. A restart outlasted `dead_node_timeout`.

## Measurements

Correctly placed index entries were written over sparse data files on tmpfs, one chunk in 16 being garbage. For the missed sweep a node was
killed, `gc` ran, and the node was started again. A mount committed 4 KiB a second during the repair passes. Each cell is one run, at a load
average of 60 to 400 on 32 cores, so CPU times are inflated too.

| | Before | After |
|---|---|---|
| **Three nodes, 2+1, 35 million fragments each** | | |
| A repair pass, CPU s a node | 48 | 0.07 and 0.08; 1.0 in the first seconds of maintenance |
| `status` | 11 and 15 s | 0.3 and 0.4 s |
| `status` after the missed sweep | Stopped after 600 s | 0.3 s |
| Restart of one node; of all three | 44; 56 s | 13; 26 s |
| Start-up, CPU s a node | 49 | 43 |
| Memory; its peak at the start | 5.1; 8.2 GiB | 2.7; 3.2 GiB |
| **96 nodes, 12+3, 15 million fragments in all** | | |
| A repair pass, CPU s a node | 0.38 | 0.03 |
| `status` after the missed sweep | 74 s | 0.6 s |
| The first `status` after all nodes have started | 0.5 s | 4.3 s |

In the first column's large run, the scrubber marked a few thousand of the synthetic records as damaged. It was held back afterwards.
The fleet's 29,000 chunks a second were not reproduced.

## The index

| Option | Verdict |
|---|---|
| The `std::map`, with digests beside it | 157 bytes a fragment, and two sorts of everything at the start |
| A sorted array for each group | Each put and deletion moves about 65 KiB (calculated) |
| **An unsorted array for each group, and two bytes of each ID in a second array** | A lookup scans about 4 KiB. 84 bytes a fragment |

The first loader was no faster than the old one, at 38 s. The sorts had been blamed, but a profile showed the scattering of entries over 65,536
arrays at the top, and four threads contending for the disk monitor's lock while they punched holes. Eight threads now count their
parts of the file, and then write to disjoint positions with a prefetch. The two changes were measured only together.

A reboot takes minutes however fast the index loads. A fixed timeout of five minutes would leave a small cluster degraded for that long, to
save a rebuild of seconds. So the timeout grows with the fullest node: 30 s plus 8 s per million fragments, or 310 s in the fleet.

## What a digest must ignore or see

Keeping each group's digest up to date is the easy part. In the fleet it would rarely balance:

- **Puts in progress** touch 4 to 20% of the groups (calculated). A group has to pass only one of several rounds, 100 ms apart.
- **One surplus fragment** would cost the listing of 60,000. A suspect group is compared again in 64 cells, computed on demand.
- **A whole surplus set** cancels out too. With 1+0 that is any second copy, and a test that waits for its deletion hung in some runs. An only fragment on its alternate is now flagged. A larger set needs every fragment twice, and then only takes space until its chunk is collected.
- **A sweep** runs about half of the time, on each node at its own pace. A half-swept chunk looks degraded, so repair even rebuilt garbage.

| For sweeps | Problem |
|---|---|
| Wait until the late node has caught up | Minutes, at each step of a rolling restart |
| Keep the last filters, and leave what they select out of the digests | 500 MiB a node, and the late node is the one that lacks them |
| **Tombstones: a node adds back what its latest sweeps deleted** | 16 bytes for each fragment of four sweeps |

If the present and the swept fragments together balance, each chunk is either complete or has been swept somewhere, and so is garbage. That holds
for any choice of sweeps, so a reply has one digest for each cutoff, and one zero is enough. A restore can make garbage live again, so only sweeps
whose sequence etcd still accepts count.

Tombstones are in memory. If a node restarts after sweeping groups that another has not reached, `status` reports those chunks as degraded until that one has.

**Misplaced fragments** do not unbalance a digest. Testing each fragment at its put would need a full scan after each change of the map. But where a
fragment belongs depends only on its group, scheme, block count and index, so the index counts those *shapes* per group. A node flags a
group if a shape is on neither candidate and one of them is writable. The candidates are cached, since they cost up to 200 µs each. Filling that cache is
the 4.3 s above, and up to 30 CPU s on eight threads at the real size (calculated).

The earlier rack check listed a group with fragments on more than m nodes of a rack, which two candidates per fragment make the normal case
with few racks. No sum over nodes can express "at most m of each chunk". Instead the placement keeps every choice of candidates within the limit, and a node
flags a fragment that is in neither candidate's rack.

No periodic full scan was added: a property test compares the summaries with a scan after every change.

## Remnants

Any chunk with too few fragments used to force the [audit](vanished-chunks.md), and a fleet always has the abandoned puts of some killed mount. But while an audit's
record holds, at most one node has restarted since a clean census. A stored chunk with parity has then lost one fragment at most, and shows as degraded. So a remnant is not
retained. The argument needs the nodes' tokens to be equal before and after the census, which is now checked.

Without a record, `status` still takes as long as a mark: on its first call, after a rack's restart, and after a change of membership.

# Reserving the space of a rebuild

## Problem

The hosts could fill every node. After the loss of a node, its rebuild and the hosts then competed for the same bytes, and no rule could serve both:
either confirmed data stayed short of its redundancy, or saves gave `ENOSPC` and their request for space deleted every draft
([1](bugs/rebuild-fills-store-and-drops-drafts.md), [2](bugs/drain-fills-store-and-drops-drafts.md)). The space has to be set aside before the loss.

Of n nodes, r = min(m, n − k − m) can be replaced. More than m losses destroy data, and with fewer than k+m nodes a rebuild has no target.

## Options

| Option | Result |
|---|---|
| Each node lets the hosts fill (n − r) / (n − f) of it, with f nodes missing | Worked through, and not built. It assumes evenly filled nodes. Three nodes with three copies are 90% full, and a fourth is added: the limit falls from 100% to 75%, so adding a node stops every save. A replaced, empty disk does the same until its data has moved back, which takes hours |
| The host sends that limit with each put | The same, and hosts of the previous release send none |
| **One budget for the cluster, divided in proportion to each node's free space** | Built. The free space of the reachable nodes must stay above the capacity of the r − f largest. In the example the hosts keep their 30% of a node |
| The same, and a second budget within each rack if no rack is spare | Built, and removed. It keeps the spread over racks after a loss. But a language model that tested it added the first node of a second rack to a store that was 80% full: the first rack then had to reserve a third, and the free space fell from 13 to 8 MiB where 0.4.0 showed 32. Without it, a rebuild that fills its rack continues in the others, and saves go on |

Maintenance computes the shares, because it already has every node's heartbeat, the down list and the configured code, and because no rebuild runs without it.
A node subtracts its share from the capacity and the free space that it reports. So `df`, the pacing of collection, compaction and the alerts needed no change.

The plan was to delete repair's rule that leaves the last eighth of each node to the hosts. That would have been a regression: the loss of a whole rack can exceed r
and still be rebuilt, and would then fill the store. The rule now applies only in that case, and to drains and rises of m.

Dropping drafts is deleted, with the three conditions that decided when it was safe.

## Cost

The hosts lose r/n of the capacity: nothing with k+m nodes, 25% with eight nodes and 4+2, and 2% with 96.

At first, a store that was fuller than that at its upgrade refused every save. That protected nothing, since the space was already gone. A reserve that
grows with the free space was rejected: cycles free and refill space all the time, so it would take the hosts' working space at the first collection.
So the reserve is postponed until the store first has space for it and another eighth, and repair keeps the rules of release 0.4.0 until then.

## What remains

- A node's part of the reserve is released when it is listed as down, and not as its rebuild proceeds. Hosts that fill a nearly full store during the rebuild can take that part.
- When a rebuilt node returns with its data, the surplus copies count as used until the next repair pass has deleted them.
- After `nodes remove --force` the reserve covers r further losses, so a full store refuses saves until a node is added. The command prints that first.
- A new node raises r if the cluster had fewer than k+2m nodes, and the old nodes then reserve part of their free space until data has moved. At 80% full, a tester saw 13 MiB free fall to 11.
- A drain must leave an eighth of the hosts' capacity free, so it is refused at 88% of `df`, where the disks may be half empty. That is 88% after the drain:
  a laxer rule would trade a refused command, which loses nothing, for saves that fail.

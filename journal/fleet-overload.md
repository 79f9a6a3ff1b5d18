# The first run with 600 hosts: a hedge storm

The flow control of [store-overload.md](store-overload.md) had been tuned with 64 clients in one process. This entry
covers its first runs on separate machines: 600 hosts and 96 store nodes, each a virtual machine with one core
([docs/scaling.md](../docs/scaling.md) has the method). A run of this size is expensive, so each version ran once, and
several changes went into each. Only the groups below were measured separately.

## What happened

With all hosts cycling without a pause, half of the fragments were sent twice, and 35 hosts finished no cycle in 75 s.
Then, at 70% of the peak and without any fault, the fleet got slower for as long as it ran: the bytes sent per byte written
rose from 1.9 to 2.2 in 100 s, where 1.4 is the minimum for these overlapping deltas. The extra load made requests late,
and late requests made extra load.

| Cause | Evidence | Change |
|---|---|---|
| The transfer window followed the median latency of a put's fragments. In a closed loop the queues collect at the slowest third of the nodes, and the median does not see them | A mean window of 188 MiB per host; half of the nodes reported no queue, others 100 or more | It follows the whole put |
| The window's target includes three round trips, measured by pings that wait in the same congestion | By reading the code | The round trip counts for at most 200 ms |
| A late ping marked a node as down, with no limit on the number of such nodes | 1,161 hedges per host for 2,200 fragments | The allowance follows the mean ping latency, and a ping that is answered carries no penalty |
| A hedge cancelled its original by closing the socket, but the kernel still delivered the body | A slowed node's queue reached 3,383 abandoned requests | The connection is reset |
| Hedges at suspect nodes had no budget | The same hedge count | One per 20 successes, after a burst of 64 |

| Version | Peak (192 hosts) | 600 hosts at once | Sent per byte written | At 70%: p50, p99 | With three faults: p99 |
|---|---|---|---|---|---|
| Before | 5,456 MiB/s | 5,313 MiB/s, 35 hosts starved | 2.19 | 10 s and rising to 18 s, 21 to 26 s | 51 s |
| Window, ping allowance, reset | 6,010 | 5,679 | 1.41 | | |
| Also the budget, and no penalty for an answered ping | | | 1.39 at 70% | 10.3 s, 23.2 s | 23.6 s |
| Also long-lived connections and four puts in flight (below) | | 4,783 | 1.37 at 70% | 5.0 s, 9.8 s | 9.0 s |

The first row's throughput looks harmless because the hosts that were not starved took the capacity. Between the first two
rows, the write path also stopped uploading bytes that a later write had replaced, which accounts for most of the higher peak.

## A handshake for every fragment

With the storm gone, store nodes were still 90% busy at 70% of the peak. One accepted 61 connections a second while it stored
60 fragments a second. Idle connections were closed after 30 s, a host cycled every 39 s, and a cycle sends only about four
fragments to each of 96 nodes. TLS handshakes took about a sixth of the core. A client now keeps its four most recent
connections to each address for five minutes. Keeping all of them would let 600 hosts exceed a small cluster's limit of 16,384
connections per node.

The same version raises the minimum of concurrent puts from two to four. A cycle is 64 puts, and at 0.6 s each, two at a time
take 19 s, which was the p99.

With both changes, the p99 at 70% fell from 23.2 to 9.8 s. The overload figure fell too, from 95% to 80% of the peak, and hedges
rose from 3% to 11% of the traffic. We suspect the higher minimum, which doubles the queues when every host is at it, but each
figure is one run, and the second also had a returning node to repair. We kept four, because the p99 at normal load is the goal. A
minimum that falls back to two after a put of several seconds may give both; it has not been tried.

Another quarter of each node's core went to the test network, whose cost per packet grows with the number of peers.

## A slow node, on 64 hosts and 12 nodes

Cycles of 8 deltas at 70% of the peak. One node stopped answering, another was limited to a tenth of its link, and the etcd
leader was frozen, which leaves the other nodes 84% loaded.

| Version | Slowest cycle after the faults |
|---|---|
| Before | 11.9 s |
| A straggler at a healthy node is hedged at once, within a budget of 1% (and repair is paced, see [fleet-repair.md](fleet-repair.md)) | 28.0 s |
| Also the three changes below | 10.2 s |

The second row did not fit the expectation, and we found three explanations by reading the code:

- A hedge that goes to the slow node is the newest request of its host. No later request can overtake it, so it never counted
  as a straggler. It is now compared with its siblings too.
- One slow sibling set the "newest latency", and with it a threshold of 24 s for every other request.
- Each host needed three stragglers to suspect a node, but sends it only a few requests per cycle. One suffices if the node
  reports a queue.

With the final code and cycles of 16 deltas, the faults raised the p99 from 4.7 to 8.6 s, and the slowest cycle took 11.6 s. The
target of 1.5 times is missed there, and met with 96 nodes.

## Not built

Each host still finds a slow node by itself. Publishing suspect nodes in the placement map would spare 599 hosts that cost, but
with 96 nodes the faults did not move the p99, so there was nothing to gain.

## Which code each run had

At 600 hosts, the peak, the unloaded cycle, the cold read with unlimited links, the repair run (a p99 of 23 s without repair)
and its verification preceded the last changes to the client's flow control. The 40 GiB runs and the 71% of linear without
a link limit preceded all of them. A few machines were lost along the way, so the last runs had 595 to 597 hosts, and they
ended while their sparse files were still filling. At 6 store nodes, the records of one of the 12 hosts were lost, and the
rate of the other 11 is scaled up.

The first headline, a p99 of 1.8 times an unloaded cycle, left out each mount's first cycle but divided by cycles on new
mounts. Like for like it is 13.8 s over 5.3 s, or 2.6.

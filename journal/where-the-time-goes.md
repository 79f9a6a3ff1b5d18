# Where the time goes

## The question

One machine runs about 60 mounts. Where does a cycle's time go with 2,000, when etcd, the metadata log and the store are on other
machines? [docs/benchmarking.md](../docs/benchmarking.md#where-the-time-goes) has the commands and defines the figures.

## The size, and what is scaled

The target is 2,000 hosts at 100 Gbit/s that write 25 GiB every 180 s. No such hardware was available, so **bytes and link rates are divided by
200, and the number of hosts and all times are real**. A cycle still has a link time of 2.9 s, 31 hosts send at once, and etcd gets 11 commits a second.

| Machines | Processes | Links |
|---|---|---|
| 50 with 8 cores | 40 mounts each, with 192 MiB reserved, and caches of 64 MiB in memory and 256 MiB on disk | 500 Mbit/s for each mount: a `tbf` queue in its own network namespace |
| 90 with 2 cores, in 10 racks | 3 store nodes each, 12+3. The target has about 730 | 320 Mbit/s for each machine, limited outside it. The load is 55% |
| 3 and 1 with 8 cores | etcd with the log services; maintenance, which collected and compacted throughout | No limit |

A cycle writes 16 deltas of random data (136 MiB) from 8 threads into a sparse 4 GiB file. Two hot files get 20% of the cycles. The machines are virtual, differ in
speed by a factor of two or more, and pass 60,000-byte packets through tunnels on their own cores, with a round trip of 3 ms or more.

Scaling hides a host's CPU limit, the size of trees, and the cost of collection and compaction. It exaggerates a pause of one put, because a cycle has 50 puts and not
11,000. So the last column has one host at the real size: 3,000 deltas from 32 threads into a sparse 800 GiB file, on a quiet machine with 32 Zen 3 cores that also runs 15 nodes
that discard. Its bytes cannot be verified.

**The limit** of a cycle is its link time: 1.296 times its dirty bytes, over the host's link rate. When all hosts start together, it is the
sum of those bytes over the store's 28.8 Gbit/s.

## The table

Commit e5e02c44. Each fleet column is one run, in the order staggered, together, polled, failure. The last column is the run with the median p50 of three, whose p50 were 5.85, 6.04 and 6.28 s.
*Polled*: all hosts also open and read the start of a hot file every 5 s. *Failure*: 62 s into the run, one store machine with a member of the anchor, and the etcd leader, which was the primary
log service, were cut off for good.

| | Staggered | Together | Polled | Failure | One host, real size |
|---|---|---|---|---|---|
| Cycles; failed | 2,000; 0 | 2,000; 0 | 667; 0 | 2,000; 0 | 3; 0 |
| **Cycle, s: p50, p99, slowest** | 3.53, 7.57, 13.5 | 123, 137, 141 | 4.21, 8.60, 11.1 | 5.31, 24.0, 32.7 | 6.04, 7.21, 7.21 |
| Limit, s | 2.86 at the p50 | 99.5 | 2.89 | 2.87 | 2.68 |
| **Over the limit: p50, p99** | 1.20, **2.56** | The last: **1.42** | 1.44, **3.09** | 1.85, **8.42** | 2.25, **2.69** |
| Target of the p99 | 1.2 | | 1.2 | 1.35 | 1.2 |
| **When half, 90% and the last had finished, s** | | | | | |
| Open | 0.03, 0.07, 0.38 | 0.39, 0.62, 1.48 | 0.06, 0.14, 0.54 | 0.16, 4.71, 16.0 | 0.005 for all |
| Read of the file's header | 0.04, 0.10, 0.71 | 0.46, 2.99, 6.02 | 0.07, 0.22, 1.25 | 0.18, 4.83, 17.0 | 0.005 for all |
| Writes | 0.09, 0.20, 1.05 | 1.31, 3.20, 6.26 | 0.14, 0.33, 1.30 | 0.24, 4.84, 17.1 | 5.90, 7.10, 7.10 |
| fsync: upload drain | 3.46, 4.39, 13.41 | 122.5, 131.8, 140.6 | 4.04, 5.52, 10.85 | 4.20, 13.2, 32.3 | 6.00, 7.19, 7.19 |
| fsync: tree | 3.50, 4.48, 13.50 | 122.6, 132.0, 140.6 | 4.13, 5.58, 10.94 | 4.26, 13.3, 32.3 | 6.02, 7.21, 7.21 |
| fsync: etcd commit | 3.51, 4.50, 13.53 | 122.7, 132.2, 141.2 | 4.20, 5.71, 11.11 | 4.74, 15.5, 32.9 | 6.03, 7.21, 7.21 |
| fsync: log wait | 3.54, 4.53, 13.57 | 122.8, 132.3, 141.3 | 4.23, 5.79, 11.16 | 5.44, 16.7, 33.7 | 6.04, 7.21, 7.21 |
| Close | 3.54, 4.53, 13.58 | 122.9, 132.3, 141.3 | 4.24, 5.80, 11.18 | 5.44, 16.7, 33.7 | 6.04, 7.21, 7.21 |
| The long tail, from 90% to the last | 9.0 | 9.0 | 5.4 | 17.0 | Too few cycles |
| **Single requests, ms: p50, p99** (≤ is a histogram's bucket) | | | | | |
| Open | 20, 97 | 291, 829 | 41, 183 | 94, 11,406 | 5, 5 |
| `write` call | 11, 95 | 142, 1,237 | 9, 91 | 9, 68 | 49, 257 |
| Chunk put, with its wait behind the host's others | ≤ 1,024, 4,096 | ≤ 32,768, 131,072 | ≤ 1,024, 4,096 | ≤ 1,024, 8,192 | ≤ 32, 256 |
| Its last request: network and the node's disk | ≤ 256, 1,024 | ≤ 1,024, 8,192 | ≤ 256, 2,048 | ≤ 256, 2,048 | ≤ 4, 128 |
| A node's durable write | ≤ 4, 128 | ≤ 4, 128 | ≤ 4, 128 | ≤ 2, 128 | Discarded |
| Tree | 24, 357 | 72, 906 | 45, 335 | 38, 596 | 20, 25 |
| etcd commit | 11, 102 | 85, 856 | 68, 315 | 190, 12,463 | 7, 8 |
| Log wait | 23, 103 | 79, 882 | 26, 407 | 710, 2,816 | 3, 4 |
| **The hosts' time up to the 90%** | | | | | |
| Sending | 81.8% | 3.2% | 67.8% | 39.2% | 43.5% of 100 Gbit/s |
| Computing, with the link idle | 3.7% | 7.6% | 5.9% | 5.7% | **56.3%** |
| On disk | 0.0% | 0.0% | 0.1% | 0.0% | 0.2% |
| Waiting for puts | **11.4%** | **88.2%** | **20.3%** | **20.3%** | 0.0% |
| Waiting for the tree and the header | 1.3% | 0.5% | 2.1% | 1.3% | 0.0% |
| Waiting for etcd | 0.9% | 0.3% | 2.5% | **23.8%** | 0.0% |
| Waiting for the log | 0.6% | 0.1% | 0.7% | 6.4% | 0.0% |
| A late start | 0.4% | 0.1% | 0.6% | 3.3% | 0.0% |
| Cores that a mount used | 0.28 | 0.08 | 0.25 | 0.16 | 12.7 |
| **The servers up to the 90%: median, busiest** | | | | | |
| Store: link in | 59%, 62% | **93%, 96%** | 59%, 80% | 58%, 62% | |
| Store: CPU; disk | 52%, 91%; 11%, 35% | 61%, 95%; 14%, 34% | 55%, 94%; 13%, 36% | 48%, 87%; 10%, 30% | The machine's CPU: 75% |
| etcd: CPU; disk | 36%, 68%; 16%, 42% | 31%, 51%; 15%, 20% | 58%, 67%; 32%, 41% | 44%, 71%; 11%, 28% | |
| **Why the last 10% were last, in cycles** | | | | | |
| Waiting for puts | 166 | 201 | 62 | 39 | |
| Waiting for etcd | 0 | 0 | 0 | 162 | |
| More work | 30 | 0 | 2 | 0 | |
| Waiting for the tree or the header | 5 | 0 | 3 | 0 | |
| Computing | 0 | 0 | 0 | 0 | 1 |

Afterwards, with both machines still cut off and the store's links unlimited, other machines read the data of all 2,002 files (656 GiB). Every byte was right, and none of the 6,667 commits was lost.

## Why the last ones were last

**One host computes.** The mount needs 3.3 CPU-s for each GiB. The tree, etcd and the log take 30 ms of the 6 s.

**Staggered: the tail is in the puts, and worse on slow machines.** The 12 host machines whose CPU was over 40% busy had 106 of the last 201 cycles, and 16 of the last 21. The others had a
p99 of 2.02 link times, so slow machines are not the whole cause. Of eight slow cycles that we read, seven sent at a quarter to two thirds of the link's rate throughout, with 2 to 5 MB retransmitted.
The eighth sent at the full rate, and then waited 4 s for its last puts. The nodes' queues were empty, and new connections took no time. The send window is the suspect
for the first kind, but its limit was not sampled. A mount's second or third cycle is a little faster: before the fault of the last run, the p50 and p99 were 1.15 and 1.87.

**Together: the store's links are full, but a quarter of their bytes are needless.** The hosts sent 409,000 hedges for 101,000 puts, and 1.32 times the bytes that the cycles need. 31 of the last
201 cycles were on one machine. A waiting mount uses 0.08 cores, so such a cycle costs 9 CPU-s in place of 1.

**Failure: etcd stopped twice, and the log stayed slow.** The cycles that ended after the fault took 2.56 link times at the p50, and 8.70 at the p99.

- No cycle ended for 13.3 s. Clients got timeouts and `too many requests`, and repeated 55,000 transactions in the run. The cycles that had waited then filled the store's links for 20 s.
- 72 s after the fault, no cycle ended for another 12.4 s. Both remaining members were busy, and no client logged a change of leader. Maintenance had declared the store nodes dead 12 s earlier,
  so a reload of the placement map by 2,270 processes is a guess. etcd's own log of that time was not kept.
- Commits went on waiting 0.7 s or more for the log. A host finds a dead log service by its own timeout, and commits only every 180 s.
- The down list had the store nodes after 2 s, and the anchor replaced its member after 6 s. The rebuild made only 2,799 fragments in the 2 minutes after the fault.

**Idle hosts are most of the requests.** In the staggered run, the hosts sent etcd 135 transactions each, of which a cycle needs about 15. They sent the store 8.6 million requests, of which 1.5 million were fragments.
The busiest etcd member was not the leader, but the first endpoint, which every process polls for the member list.

## Readers

| Case | Result |
|---|---|
| 1,999 hosts open one file at once and read its header | p50 2.4 s, p99 8.1 s |
| They read its 139 MiB, on links of 40 Mbit/s so that the machines can carry the traffic | Half after 113 s, 90% after 118 s, the last after 121 s: **4.1 times** the link's 29 s. The downlinks were 25% busy, and almost idle in the first 20 s. The store sent **35 copies**, and 15,803 requests to peers failed |
| 2,000 hosts poll a hot file every 5 s | A commit was seen after 0.9 s at the p50, and at most 9.9 s. They loaded 712 MB of tree nodes from the store in a minute |
| 2,000 hosts read their own cold file at once, with three store nodes down | 1.71 bytes received for each byte read, with 1.2 million hedges for 737,000 gets |
| 2,000 new mounts each create a file in one directory | p50 3.7 s, slowest 16.8 s, while they made their first connections |

## How the shares are measured

Link use from byte totals cannot tell a slow link from an idle one, and the mount's phase timers cannot tell computing from waiting. So the load generator samples the interface, the CPU clocks and
the disk every 10 ms. "Computing" means that the link was idle while a core ran, which includes polling. Rate limits for whole machines were rejected: a machine starts a cycle every 4.5 s, so one slow cycle would have delayed the next host's.

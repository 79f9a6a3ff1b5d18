# Distributing a revision at link speed

## Problem

32 readers of a revision took 2.2 link times, and 3 with one slow or frozen host. A host forwarded only finished chunks, through a tree
of up to 21 hops in which the early hosts sent 1.3 copies. A host that served peers took up to 2.1 link times for its own cycle, and its
readers took four times as long as from the store. With 2,000 hosts, etcd sorted every host key for each tracker list, and nearly all
listings timed out.

## Options for the topology

| Option | Verdict |
|---|---|
| Striped trees for each revision, as in SplitStream | Not built. A shallow tree at one copy a host needs parents that ask *later* than their children: in arrival order each host takes one copy and adds one, which forces a chain. Parents would have to fetch for others, and hosts that read different shards would carry each other's bytes |
| Keep a parent for many chunks, with no lookup | Not built. The tracker no longer knows who has a free copy, so each miss lands on the first host and halves the rate of all. Keys of (upload, file region, lane) for hosts beyond the first few would avoid that, at about 130 lookups a revision, but a child must then guess how long to wait for its parent's application |
| **A chain for each chunk, with forwarding, that branches beyond 24 hosts** | Chosen. It needs no common read order, and every failure is repaired by one more lookup |

So **a host still makes one lookup for each fetch**. A lookup no longer scans all holders: it takes the oldest unused offer.

Blocks move by long polls, not by a streaming response. Each response says how much more the source has, which shows its backlog and that it
is alive, and either side can end the transfer between two requests. A host with puts therefore needs no share of the send window: it refuses the next request.

## Steps

32 mounts in network namespaces, 200 Mbit/s each way, 4 MiB chunks, 192 or 256 MiB. The slowest reader over the link time, one run each, on
a machine at a load of 150 to 700, so differences under 0.1 are noise. "Deltas" is eight threads that read ranges of 1 to 16 MiB.

| Cumulative | Deltas | Scan | Store copies |
|---|---|---|---|
| Chain, forwarding, slow peers judged by latency | 1.85 | 2.13 | 2.2; 4.5 |
| The same, judging no peer | 1.53 | 1.42 | 1.5; 1.0 |
| Polls ask for no data while the window is full | 1.48 | 2.09 | 1.2; 1.1 |
| A relay gets from the store in pieces, inside the same window | 1.47 | 1.30 | 1.2; 1.1 |
| Slow peers judged by rate | 1.69 | 1.42 | 1.9; 1.1 |
| All hosts fetch in the order of the first lookup; a smaller window; longer evaluations | 1.31 | 1.24 | 1.02; 1.02 |

- **The first hop was the slow one**, not the depth: the second host ended 0.3 to 0.9 link times after the first, and the other 30 within 0.15.
  The first host's whole gets filled the queue of its downlink, where its child's requests waited or were dropped.
- **Latency says little about a peer.** A late response was usually behind this host's other requests. A reader now complains if its *total*
  rate is under 70% of its peak while the source has a backlog, and the source lowers its share only if its own total rate is that low too.
- **A false verdict is expensive.** It takes a host out of every chain, and the extra copies land on the few earlier hosts, which then look slow.
  One peak of 301 MiB/s, measured over a millisecond, made a dozen healthy hosts withdraw.
- **Each host's own order is not enough.** With several threads, every chunk was last in the order of some host in its chain.
- **A reader with one thread, among readers with 32,** took 2.75. Priority for the chunks that a host with few fetches awaits gave 2.11, and room
  in the window for them 1.98. Passing that priority upstream at once, instead of with the next poll, gave 1.93 and was removed.

## Results

`python -m bench distribution` with 32 readers (five hosts in the last three rows), 200 Mbit/s and 256 MiB, on an otherwise idle 32-core machine that ran four such
fleets at once. The versions alternated three times. The first run of each was the slowest in most rows; memory that was never touched is our guess.

| Over the link time | 0.4.0 | Now | Store copies now |
|---|---|---|---|
| Deltas, eight threads | 2.30, 2.40, 2.31 | 1.35, 1.29, 1.30 | 1.01 to 1.10 |
| A scan with `read` | | 1.43, 1.26, 1.24 | 1.02 to 1.30 |
| Deltas through `mmap`, one thread | 3.26, 2.69, 2.71 | 1.67, 1.50, 1.57 | 1.02 to 1.20 |
| One host freezes | 2.88, 2.21, 2.66 | 1.36, 1.32, 1.34 | 1.01 to 1.03 |
| Four hosts have a sixth of their uplink | | 1.80, 1.65, 1.50 | 2.34, 1.46, 1.03 |
| Readers with 1 to 32 threads | | 1.97, 2.18, 1.88 | 1.05 to 1.21 |
| The slowest cycle of a host that four others read from | 1.48, 1.47, 1.48 | 1.41, 1.05, 1.04 | |
| Those readers | 2.10, 2.23, 2.21 | 1.28, 1.15, 1.21 | |
| The only holder has a tenth of its link | | 1.15, 1.16, 1.23 | |

Single runs on the loaded machine: a killed host 1.35; four hosts with half an uplink 1.50; deltas with one thread 1.48; a frozen only holder 1.10. A peer that
sends wrong bytes gave 1.32, and 1.81 copies, because it had started first and its own copy was of no use. No reader got a wrong byte.

`fleet_simulator reads` sends 25 GiB to 2,000 readers at 100 Gbit/s in 6.1 s, with 1.001 copies from the store, while each host has puts for 3 s in 180. With one host
frozen and hosts that receive only 4 GiB/s, it takes 8.3 s. The simulator runs the product's tracker. The client is written a second time, the costs of a hop (4 ms) and
of a lookup (10 µs) are guesses, and it has no connection setup, packet loss or slow peers. It is not calibrated.

## The tracker list

A session ID now starts with the time, so key order is age, and etcd loads 64 keys and sorts nothing. One shared key was rejected: when it is stale, 2,000
hosts race to write it. A page of dead hosts skips the others that started in the same minute.
In one run of `bench/time_bursts.py` on the loaded machine, all 2,000 listings succeeded, with a p50 of 2.2 s and a p99 of 3.8 s. A host reads from the store
between the third second and its list.

## What stands in the way

- A reader without read-ahead pays the latency of the chain for each range that the hosts ahead of it have not begun. It needs
  read-ahead across ranges, from the revision's diff.
- A host serves its slow neighbours' share on top of its own: with an eighth of the uplinks lost, the limit is 1.14 link times, and the
  extra copies come in whole chunks. The runs that took 1.65 and 1.80 sent up to 1.42 copies from one host, and the rest from the store.
- Eight cold streams on one host read 3.0 to 3.4 GiB/s. They were not optimized; on the loaded machine they ran at 0.98 to 1.17 times the earlier rate.
- Tree nodes go through peers only once a host has found eight other readers.

# Choosing a peer

[Chains with forwarding](peer-distribution.md) later replaced the fan-out, the upload slots and the timeouts.

## Problem

600 hosts read one cold revision at once. The store may send 1.5 copies, and the slowest host may take 2.5 times as long as
one alone. The same hosts, with the same file open, may instead read different deltas or different shards, and must then
pay almost nothing. A host cannot tell the two cases apart from its own requests.

## Options

1. **Fixed owner.** Each chunk hashes to one host, which fetches it and serves everyone.
2. **Rendezvous tree**, the first plan. Hosts are ranked per chunk and form a heap; a parent fetches for its children.
3. **Tracker.** Each chunk hashes to one host that only records who asks, and sends each host to an earlier one.

Commit 6dca76c has the first two and the simulator.

### 64 real mounts on one machine

A 128 MiB file, opened at random times within 1 s. Readers were paced, and uploads limited, to 16 MiB/s to stand in for
links, so one host alone takes 8 s. One run each, at a load average of 65 to 100 on 32 cores.

| | Fixed owner | Tree, fan-out 4 | Tracker |
|---|---|---|---|
| All scan: copies from the store | 1.56 | 1.94 | **1.25** |
| Slowest host | 5.1x | 1.9x | 1.9x |
| Largest upload, in copies | 4.3 | 1.7 | 1.4 |
| Each reads its own shard: bytes moved per byte read | 2.0 | 3.7 | **1.0** |
| Slowest shard | 0.98 s | 1.09 s | 0.14 s |

With 8 streams per host, the tracker gave 1.11 and 1.21 copies, and 1.9x. With a cache of half the file, a scan gave 1.41.
A host had at most 183 sockets open. The tracker's shard figures are from the run with the smaller cache.

**Where it misses the target.** With 32 unpaced threads per host, the first hosts read the whole file before the last have
opened it. Uploads were limited to 48 MiB/s, and each row has two to four runs.

| | Copies from the store | Slowest host |
|---|---|---|
| Hosts keep the file open | 1.9 to 2.0 | 1.9x to 2.5x |
| Hosts close it when they finish | 3.0 to 3.3 | 2.0x to 2.2x |

One extra copy fits the two views of the trackers (below), and the other the first trackers leaving the list. Both should
apply only to what is read while the fleet is opening the file, about 200 MiB at 1 Gbit/s. The hundreds of source failures
in those runs were a false lead: they came from a 32 MiB memory tier that evicted blocks before their disk write, and with
136 MiB there were none and the same copies. The busiest host had 940 sockets open.

### 600 simulated hosts

The real `ChunkTracker` in a flow simulation: 112 MiB/s each way, a 2 GiB file, opens within 2 s, no CPU cost, no
propagation delay, and complete host lists, which favors the first two options.

| | Slowest host | Largest upload | Most sources of a host |
|---|---|---|---|
| Fixed owner | 7.8x | 7.0 | 343 |
| Tree, fan-out 2, 4, 8 | 2.20x, 1.94x, 1.86x | 1.1, 1.2, 1.3 | 368 |
| Tracker, mean fan-out 2 | 2.52x | 2.0 | 96 |
| Tracker, 1.5, 1.35, 1.2 | 2.17x, 2.03x, 1.97x | 1.5, 1.35, 1.2 | 123 to 137 |
| The same with 8 fetches in flight | 1.85x, **1.76x**, 1.73x | 1.5, 1.4, 1.25 | 100 to 107 |

For a 512 MiB file the last row is 2.29x, 2.31x and 2.50x, because the tree's depth is a fixed cost. The mean is set to 1.3.

## Choice

The tracker. It is as fast as the tree, and only hosts that want a block ever carry it.

- Wrong guess: a wider tree is faster. In arrival order the same early hosts are parents for every chunk, so their fan-out
  is the slowdown of the whole fleet. A fractional fan-out, by a hash of host and chunk, trades that against depth.
- Fewer upload slots did not help: 2 gave 1.87x and 8 gave 1.76x; 1 gave 2.58x with 32 fetches in flight.
- **Lists differ while hosts open the file**, and every distinct owner or root costs one more copy from the store. The
  oldest pins are the same in every later list, so the trackers are the first 32 hosts, and the first host alone while there
  are fewer. That leaves two views, and a host that arrives 33rd or later asks etcd once a minute, for at most 64 keys.
- **Cycles.** Two trackers, or stale records, can point two hosts at each other. Each fetch has a ticket that never rises,
  and a host lets a request wait only for a fetch with a lower one. The check is local, so it holds whatever trackers say.
- A source that fails is replaced by an earlier host, and only the earliest goes to the store. A fetch that times out keeps
  its ticket, so a throttled store does not restart the stampede.

## Limits

[Cluster-wide trackers](chunk-trackers.md) later removed the first two.

- A host that opens the file after all others have closed it finds no tracker, and reads from the store.
- A source must cover the whole requested range, so hosts that split a chunk differently can fetch it twice.
- Tree nodes go through peers only after the host has found a peer for a file that 8 or more hosts have open. Every host
  reads the root and its first leaf from the store.

## Peer timeouts follow io_timeout

With `io_timeout` at 8 s, one unreachable host made healthy hosts return EIO: the wait for a peer's response, also 8 s,
used up the whole read. Each peer timeout is now at most a fifth of `io_timeout`. The defaults are unchanged.

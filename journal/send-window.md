# The tail of the cycle: one send window, late preparation and resident memory

## Problem

With 0.2.0, 600 hosts and 96 store nodes on 200 Mbit/s links had a p50 of 10.5 s and a p99 of 13.8 s. About one cycle in 50
took 3 to 4 s longer than the others, on different hosts each time. A queueing simulator blamed the put window. On real
machines, eight puts in place of four and 12+3 in place of 4+2 moved the median to 9.1 s, but the p99 only to 13.2 s. The
suspects were the 2 s wait for a hedge, new connections, and TCP timeouts.

Unless stated, figures here are single runs with 64 hosts and 32 nodes, each a one-core machine with a 200 Mbit/s link, and a
cycle of 16 deltas every 24 s. That is the load per node of the large fleet, and shows the same tail.

## The cause: a host overflows its own link

`ss -ti` twice a second showed it in the first run. Connections had retransmitted 30% of their bytes, and the last one of a slow
cycle sat on a few hundred bytes with `backoff:3 rto:2144`. 256 cycles had 22,758 retransmission timeouts and 603 lost SYNs.

Four puts of 4+2 are 24 connections. Each keeps at least four packets in flight, and these links have 60,000-byte packets, so a host
offers 6 MB to a queue that holds 1 to 2 MB. The link stays full, so the median suffers little, but some packet is lost four times in
a row. A larger window or a wider code only adds connections. The simulator had no packet loss.

The queue is outside the host's kernel, as with a cloud machine's rate limit or a switch. A host whose own NIC is the limit
gets backpressure and no loss, so **it may never have had this tail**. No such host was measured.

## Options

A program of 30 lines sent 100 MB in fragments over plain TCP to random nodes, at 67% load. Times are over the link time, with 128
samples a row. Fragments are 384 KiB unless stated.

| Policy | p50 | p99 | Bytes retransmitted |
|---|---|---|---|
| As 0.2.0: 24 requests of 1 MiB, BBR | 1.27 | 2.27 | 61% |
| The same with CUBIC | 1.10 | 1.55 | 33% |
| 60 requests, BBR | 1.40 | 1.91 | 69% |
| 60 requests, CUBIC, linear timeouts for thin streams | 1.33 | 1.86 | 59% |
| 4 requests: BBR; CUBIC | 1.14; 1.15 | 1.23; 1.29 | 3% |
| 24 requests, each paced at 1/23 of the link, CUBIC | 1.06 | 1.13 | 12% |
| 16 requests, 9,000-byte segments, CUBIC | 1.02 | 1.12 | 7% |
| 16 requests, 64 KiB send buffers, CUBIC | 1.05 | 1.13 | 8% |
| 8 requests, 128 KiB send buffers, CUBIC | 1.02 | 1.07 | 1% |
| 1,000 KiB unacknowledged in all, two packets a connection, CUBIC | 1.04 | 1.11 | 2% |
| **700 KiB unacknowledged in all, one packet a connection: BBR; CUBIC** | 1.03 | 1.08; 1.05 | 1% |

Few requests avoid the loss, but two hosts that meet at a node then halve each other's rate. The bytes must be few *and* spread.
Small send buffers do that, but `SO_SNDBUF` ends the kernel's tuning and has a system-wide cap, and a count of requests includes
the nodes' disk time. Pacing must know the link's rate. So `net::SendWindow` counts unacknowledged bytes in user space. It polls
`SIOCOUTQ` each millisecond, and only while an upload waits. The congestion control stays the host's.

Its limit must also suit 100 Gbit/s. Two simpler controllers were rejected on paper:

- **By delay alone** it would starve beside any other traffic, such as the download of a read-modify-write.
- **By loss alone** it would collapse on a fast path with random loss.

It therefore falls only with both, by the retransmitted bytes, and grows by 1/64 of the delivered ones after a loss. A grant stops
counting after 100 ms (300 under overload), or when its node does not read, so a frozen node holds nothing up.

## What each change gained

| Cumulative, random data | p50, p99 in s | Later cycles over the link time | First cycles |
|---|---|---|---|
| 0.2.0, 4+2 | 10.0, 13.3 | 1.22, 1.68 | 1.32, 1.56 |
| Send window, open connections, two candidates, 12+3 | 8.0, 10.7 | 1.10, 1.36 | 1.19, 1.52 |
| Late preparation (two runs) | 7.8, 10.6; 7.9, 10.8 | 1.07, 1.18; 1.10, 1.22 | 1.14, 1.32; 1.15, 1.38 |
| Resident memory | 7.3, 9.7 | 1.05, 1.14 | 1.06, 1.14 |

Retransmission timeouts fell from 89 a cycle to 0.4, and new connections from 30 a cycle to 1.2.

**Late preparation.** The slowest cycles of the second row had sent up to 1.7 bytes per dirty byte, where 1.3 are needed. Upload
threads took every chunk at once and then waited for the put window, so bytes that a later delta replaced were already taken.
The uploader now leaves chunks queued while the store has a backlog. The mean fell from 1.37 to 1.32.

**Resident memory.** The link then ran at a fifth of its rate for the first second of a slow cycle. We guessed the load generator, but
the mount had 20 of each 30 ticks as system time. It was faulting in staging memory, at 6 ms a MiB on these machines, because the
buffer pool returned it after 5 to 10 idle seconds. Keeping it longer would not help a first cycle, and pacing the writers would slow
programs that do not call `fsync`. So a mount reserves 512 MiB at its start. A cycle of 25 GiB gains less from this than a small one.

**Pings.** The test network delays the first packet to a peer after 30 idle seconds, as neighbor caches do. One ping per node every
20 s costs a node 30 requests a second with 600 hosts. Its gain was not measured by itself.

**The code.** With all of the above, 4+2 gives 8.6 and 11.1 s, and 12+3 gives 7.3 and 9.7 s. **Compression** takes bf16 on to 5.3 and 6.7 s.

## Overload

When all hosts start together, the queues that overflow are the nodes'. With 225 hosts on 36 nodes, the last cycle ended at 1.30 times the
store's minimum while the smallest window was two grants, and at 1.27 with one. A grant that had stalled for 100 ms was still replaced, which
added load exactly where packets were lost. A small window now waits 300 ms, which gave 1.20, and 1.15 with 600 hosts.

## 600 hosts

The window that was right for 64 and 225 hosts was **worse than 0.2.0** at 600. Each row is one or two runs.

| Version | Random: p50, p99 in s | p99 over the link time | bf16: p50, p99 in s | p99 over the link time |
|---|---|---|---|---|
| 0.2.0 | 10.6, 14.2 | 1.58 | | |
| Each retransmitted segment counts as a full one | 9.0, 15.0 | 2.12 | 5.6, 10.4 | 2.26 |
| A smaller window tolerates more loss (02c72e2) | 8.1, 11.0 | 1.54 | 5.2, 6.7 | 1.15 |
| Retransmitted bytes are counted (9ad250c) | 8.0, 11.6 | 1.64 | 5.1, 6.7 | 1.15 |
| **Probes leave at least the initial 768 KiB (ed12f55)** | 7.5, 9.7 | 1.15 | 5.2, 6.7 | 1.17 |

The slow hosts had shrunk their window on a healthy network. We first took the retransmissions for real loss and tuned the response, then for an
error in their size. Both guesses were wrong: 97% were **tail loss probes**. Each grant is the tail of its connection, so TCP
resends its last segment whenever a busy node acknowledges late. In a run with 64 hosts, 6,166 of 7,985 probes were reported as
duplicates. The probes came with delay, so they passed for congestion, and the low minimum for overload let them empty the link.

A probe can now take the limit down only to its initial size. The last version still had 114,687 probes in 596 cycles, and 346 timeouts.
The counters that showed this were in the first run's records; reading them before tuning would have saved two runs.

## Gets of a wide code

A cold bf16 read on 200 Mbit/s reached 29 MB/s with 12+3 and 33 with 4+2. Hedges were the first guess, but on one machine with a
`tbf` queue and 60,000-byte packets, both codes received 0.68 bytes for each one read, and both reached 36 MB/s with a queue of 4 MB.
With 500 kB they fell to 25 and 33. So the cause is packet loss: a get of twelve fragments more often waits for one retransmission, and
only four gets run. With a queue of 1 MB, a minimum of 2, 4, 8 and 16 gets gave 28, 33, 35 and 34 MB/s.

Eight would double what a host asks of an overloaded store. A further get now starts only once as many bytes have arrived, up to eight.
Alternating runs with 12+3, in MB/s; no fleet has run it:

| Queue | Before | After |
|---|---|---|
| 1 MB | 31.8, 32.6, 32.4 | 34.7, 35.0, 34.5 |
| 500 kB | 28.5, 26.7, 26.6 | 31.2, 29.7, 32.4 |

The bytes received are the same, and the queue drops 20% to 55% more packets.

## Release 0.3.0 with 64 hosts

With 32 store nodes and a cycle every 24 s. Three figures are three alternating runs.

| bf16 | Cycle, p50 | Cycle, p99 | Cold read, MB/s |
|---|---|---|---|
| 0.2.0, 4+2 | 10.2, 10.0, 10.7 s | 13.3, 13.3, 14.3 s | 23.4, 22.9, 22.9 |
| 0.3.0, 4+2 | 6.0, 6.2, 6.1 s | 7.6, 8.2, 7.6 s | 33.3, 32.8, 32.3 |
| 0.3.0, 12+3 | 5.3 s | 6.7 s | **29.0** |

The cycle is 1.7 times as fast with 4+2 (target 1.4) and 1.9 times with 12+3 (target 1.65). A cold read is 1.43 and **1.27** times as fast
(target 1.35), before a [change to the get window](#gets-of-a-wide-code) that was timed only on one machine.
These runs precede the last changes to the send window, which matter at 600 hosts.

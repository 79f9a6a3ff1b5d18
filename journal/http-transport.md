# HTTP transport

## Problem

One mount must send 4.5 GiB/s or more of 1 to 4 MiB fragments under mutual TLS, small requests must take well under a
millisecond, and a store node must hold thousands of idle connections.

## Design

- OpenSSL runs on the non-blocking socket through a custom BIO (`net/stream.cc`) that batches records into 256 KiB
  `send` and `recv` calls. Asio supplies only readiness and timers. Beast parses only headers and chunked bodies; a
  sized body is read directly into its pooled `Buffer`.
- There is one single-threaded event loop per core, at most 16, started on demand, so a connection needs no lock. A
  stream yields after each MiB, so a small request does not wait behind a whole 4 MiB body.
- An idle client connection belongs to no loop, and a call takes it to the least loaded one. With a pool per loop,
  600 hosts could hold 9,600 connections to each node without any concurrency.
- A pooled connection is checked with `recv(MSG_PEEK)` before reuse. If it still fails before any response byte, only
  GET, HEAD, PUT and DELETE are repeated: etcd transactions are POSTs, and their callers must see an unknown outcome.
- In TLS 1.3 the client finishes its handshake before the server checks its certificate. The server therefore drains
  input after its alert, and the client reads after a failed send. That lets a rejected certificate or a 413 arrive as
  itself and not as a connection reset, which callers would retry.

## Throughput

`micro_benchmarks --gtest_filter='HttpBenchmark.*'`: PUTs of 1 to 4 MiB over loopback, with client
and server in one process, so **CPU time is the sum of both sides**. Bodies are slices of 256 MiB of pseudo-random
data, and the benchmark checks only their size. The machine was a 32-core AMD EPYC VM with OpenSSL 3.6 and BBR, running
compilers at the same time. Variants alternated for three runs of 1 s; each cell is the median (minimum to maximum).

| Variant | 1 stream, GiB/s | 1 stream, CPU s/GiB | 8 streams, GiB/s | 8 streams, CPU s/GiB |
|---|---|---|---|---|
| Asio `ssl::stream`, blocking threads, no HTTP | 0.84 (0.75-1.18) | 1.86 (1.46-2.11) | 7.0 (6.5-7.3) | 1.74 (1.71-1.81) |
| OpenSSL's socket BIO, a system call per record | 1.08 (0.91-1.09) | 1.51 (1.49-1.70) | 7.2 (4.8-7.8) | 1.74 (1.68-2.06) |
| The same with 256 KiB of `read_ahead` | 1.06 (0.83-1.39) | 1.54 (1.18-1.74) | 7.6 (4.6-7.9) | 1.65 (1.61-2.03) |
| Custom BIO, 64 KiB batches | 1.27 (1.24-1.36) | 1.23 (1.17-1.23) | 6.5 (5.8-7.4) | 1.56 (1.47-1.63) |
| Custom BIO, 128 KiB | 1.35 (0.91-1.52) | 1.12 (1.04-1.50) | 6.7 (4.1-8.4) | 1.61 (1.42-1.95) |
| **Custom BIO, 256 KiB** | 0.99 (0.80-1.24) | 1.39 (1.22-1.59) | 5.0 (4.1-7.2) | 1.75 (1.50-1.91) |
| Custom BIO, 1 MiB | 1.15 (0.92-1.21) | 1.16 (1.11-1.35) | 6.2 (5.7-6.3) | 1.49 (1.48-1.54) |
| 256 KiB without TLS (the roofline) | 1.26 (1.25-1.63) | 1.03 (0.83-1.04) | 9.2 (6.7-10.4) | 1.10 (1.04-1.26) |

A second series, all with 256 KiB batches:

| Variant | 1 stream, GiB/s | 1 stream, CPU s/GiB | 8 streams, GiB/s | 8 streams, CPU s/GiB |
|---|---|---|---|---|
| **Unchanged** | 1.27 (0.57-1.61) | 1.18 (0.98-1.91) | 6.5 (3.5-8.9) | 1.42 (1.32-2.08) |
| `SO_RCVLOWAT` of 256 KiB inside bodies | 1.17 (0.40-1.24) | 1.17 (1.13-2.17) | 6.0 (4.0-7.4) | 1.45 (1.40-1.56) |
| The same with Reno in place of BBR | 1.34 (1.26-1.78) | 1.01 (0.83-1.04) | 7.4 (6.9-7.5) | 1.32 (0.97-1.35) |

Batching saves about a third of the CPU time of `ssl::stream` on one stream and about a tenth on eight, and gives no
measurable throughput gain on eight. Sizes from 64 KiB to 1 MiB differ by less than the noise; 256 KiB is the middle
of that range. Plaintext already costs about 1 CPU s/GiB, so the kernel dominates. AES-128-GCM alone runs at 11.6 GB/s
on a core, or 0.19 CPU s/GiB for both sides.

## Against Asio and Beast

The hand-written stream was to stay only if it won by 10%. `micro_benchmarks --gtest_filter='TransportComparison.*'` sends
PUTs of one fragment (1 MiB + 2 KiB) through each transport, with the same TLS settings, 16 loops per side and pooled bodies. The Asio
side uses coroutines, keeps OpenSSL's buffers and reads bodies past Beast's parser; it has no pool or timeouts. Five
alternating runs of 1 s at d73e3fb, on a 32-core VM whose host was overloaded, as median (minimum to maximum):

| Streams | Asio, GiB/s | Ours, GiB/s | Asio, CPU s/GiB | Ours, CPU s/GiB |
|---|---|---|---|---|
| 1 | 0.56 (0.37-0.68) | 0.51 (0.34-0.84) | 2.81 (2.33-3.96) | 2.42 (1.61-2.92) |
| 8 | 3.91 (2.76-4.24) | 4.98 (4.48-5.30) | 3.20 (2.95-3.90) | 2.11 (2.00-2.31) |
| 64 | 7.33 (5.85-7.39) | 9.02 (6.86-9.86) | 3.46 (3.43-3.47) | 2.51 (2.46-2.65) |

**Ours stays:** with 8 and 64 streams it moves 27% and 23% more, with 34% and 27% less CPU time. One stream shows no
difference. On a machine with a load average of 130, ours used 21% to 30% less CPU time but moved 14% and 20% *less* with 8
and 64 streams; the cause was not examined. Asio was not tried inside the delta cycle.

## Buffers and wakeups

- `SSL_MODE_RELEASE_BUFFERS` freed and allocated a buffer for each record. The buffers are now freed between messages, and
  an idle connection still takes 35 KB.
- Each `recv` took its batch from the process's pool, under its mutex. A thread now reuses one batch.
- Inside a body, `SO_RCVLOWAT` wakes the receiver once per batch. The mark must allow for a partial record that OpenSSL
  holds, or the end of a body never wakes it. The first version also took a body slower than 256 KiB per stall timeout for
  a stall; the server now looks for unread bytes first, so a dead sender can last two timeouts.

Together they saved 13% of a discarding node's CPU time in two cycles. [Neither switch that was tried alone](node-put-path.md#measurements)
rose above the noise.

## Latency and idle connections

A 100-byte request took 206 us at p50 and 521 us at p99 at a load average of 3, and 788 us and 3.9 ms during parallel
builds. It needs four thread wakeups: client loop, server loop, client loop, caller. With 4,000 connections,
each idle one took 35 KB of server heap, and a connect, handshake and first request took 2.3 ms.

## Wrong guesses and open options

- Avoiding `ssl::stream` was expected to multiply throughput. It only lowers CPU time, as above.
- The largest profile entry was the kernel's `_raw_spin_unlock_irqrestore` in the sender, which suggested wakeups.
  `SO_RCVLOWAT` should reduce those but gained nothing measurable here. It returned for the store nodes, as above.
- Reno was cheaper than BBR on loopback. Congestion control is left to the host's `sysctl`: loopback says nothing about
  incast on a real network.
- etcd 3.4.16 was assumed to serve only TLS 1.2. It negotiates 1.3, with these certificates as server, peer and client
  certificates. Versions 3.5.0 to 3.5.7 stop at 1.2 (etcd issues 15152 and 15436), so the client still accepts 1.2 with
  ECDHE and AES-GCM. The server requires 1.3.
- Not tried: kernel TLS, which would remove the user-space copies (about 12% of the profile), and running a blocking
  `send` on the caller's thread, which would remove two of the four wakeups.

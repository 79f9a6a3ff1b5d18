# One host's writes against the roofline

## Problem

With [two mounts](stacked-mounts.md), writes run in parallel by default, and CPU time limits the cycle. A link of 100 Gbit/s needs 8.5 GiB/s.
The goals were 2.5 times the rate of release 0.4.0 with nodes that discard, 0.75 of the fastest stand-alone pipeline where the nodes do not
compete for the cores, and 2.3 CPU s/GiB in the mount.

## Method

`python -m bench writes` on an idle virtual machine with 32 Zen 3 threads and Linux 6.18: 4+2 over loopback, 1,000 to 1,500 new deltas from 32 threads.
Figures are medians (ranges) of three alternating runs. Variants were selected by environment variables in one binary, which was not kept.

For *dropping* nodes, that binary's nodes skipped all but the last 64 KiB of a body with `MSG_TRUNC`. They still take 0.7 s/GiB. This approximates
nodes on other machines; **no real network card was measured**. The nodes of the cycles store nothing, so only the rows of tiny writes, publishing
and the mapped edit were checked through a second mount.

## Each change

Random data, first series. Each row includes those above it.

| Variant | GiB/s | Mount s/GiB | Nodes s/GiB | bf16, GiB/s |
|---|---|---|---|---|
| Release 0.4.0, with serialized writes and 10 busy cores | 2.05 (1.94-2.11) | 2.67 | 1.73 | 1.97 (1.92-2.04) |
| Two mounts | 4.24 (4.02-4.27) | 3.35 | 2.13 | 4.42 (4.29-4.56) |
| Our own TLS records | 4.41 (4.36-4.56) | 3.10 | 2.01 | |
| 32 running uploaders | 4.91 (4.53-4.97) | 2.97 | 1.90 | 5.05 (4.75-5.08) |
| A receiver wakes for 1 MiB, not 256 KiB | 4.89 (4.69-4.99) | 2.92 | 1.83 | |

- **TLS records.** `SSL_write` and `SSL_read` copy each byte twice. `RecordCipher` encrypts from the caller's buffer; OpenSSL keeps the handshake, AES-GCM and all of
  TLS 1.2. This was [rejected before](cycle-cpu.md#a-second-profile), when one host was not the limit. The framing costs 100 ns a record. A KeyUpdate is not
  supported: it ends the connection, and no peer sends one. The unit tests exchange records with OpenSSL, and the fuzzer ran 89,000 inputs without a failure.
- **Running uploaders.** At most 32 could prepare a chunk, but one counted as waiting while it encrypted and sent, which is most of its work. So up to 128 were
  runnable. `WaitListener` now reports the first real wait. A lower `upload_concurrency` would do the same on loopback, but would no longer hide the store's latency.
  A limit of 16 gave 4.85 GiB/s at 2.78 s/GiB. In the second series 24 gave 4.69 (4.67-4.87) and 32 gave 4.94 (4.80-4.96), so the limit is the core count.
- **Beside a scanning reader** the rate was 0.84 of the cycle alone, and the flush took 0.37 s in place of 0.10. Each `fsync` and `close` of an `O_RDWR` descriptor maps
  the pages that were cached since its open, to wait for write faults. With up to eight processes for that, the flush took 0.28 s against 0.13, and the ratio was 0.96.

## Where the time goes

CPU s/GiB of random data, from one profile each (`--profile`). Those after the changes have 24 running uploaders.

| Stage | Mount before | Mount after | Mount after, bf16 | Nodes before | Nodes after |
|---|---|---|---|---|---|
| AES-GCM | 0.62 | 0.68 | 0.48 | 0.67 | 0.90 |
| TCP and softirqs | 0.73 | 0.74 | 0.52 | 0.42 | 0.40 |
| FUSE in the kernel | 0.44 | 0.45 | 0.49 | | |
| BLAKE3 | 0.33 | 0.32 | 0.24 | | |
| Parity and CRC-32C | 0.31 | 0.30 | 0.48 | 0.17 | 0.18 |
| Compression and its check | 0.01 | 0.02 | 0.49 | | |
| Copies in user space, libssl | 0.34 | 0.03 | 0.16 | 0.35 | 0.01 |
| Other user code: HTTP, policies, `malloc` | 0.43 | 0.26 | 0.27 | 0.31 | 0.19 |
| Other kernel code, context switches | 0.22 | 0.13 | 0.13 | 0.10 | 0.06 |

The cache misses of the removed copies moved into AES-GCM. The cycle waits for nothing but cores: for each GiB, the uploaders waited 5.0 s in run queues before and
1.7 s after, and the FUSE threads 1.8 s and 1.4 s. The flush is 0.02 to 0.15 s of a cycle of 2.5 s.

## The other cases

| Case | Release 0.4.0 | Now | Series |
|---|---|---|---|
| Beside an idle reader; a mapping, over the cycle alone | | 0.97; 0.98 | First |
| 20 ms of latency and 1% errors, GiB/s | 2.06 (2.01-2.07) | 4.05 (3.98-4.20) | Second, 24 uploaders |
| 3,000 deltas on a dense file of 800 GiB with 409,600 extents, GiB/s | | 4.69 (4.68-4.75), as on a sparse file; flush 0.21 s | Second, 24 uploaders |
| Dropping nodes, GiB/s | | 6.71 (6.48-6.81) at 2.66 s/GiB | First |
| 200,000 tiny writes and their `fsync`, s | | 3.18 (2.87-3.53) | First |
| One thread publishes 2 GiB, s | 0.81 (0.81-0.84) | 0.78 (0.78-0.89) | Second |
| 512 MiB of stores to a mapping and their `msync`, s | 2.00 (1.89-2.02) | 1.55 (1.52-1.65) | Second |

In the first series publishing took 0.90 s against 0.79, but there it followed five cycles on the same mount, and two in the old release.

## What was rejected

| Idea | Result |
|---|---|
| **The FUSE thread uploads each request after its reply**, as a chunk of 1 MiB | 3.88 (3.71-3.93) GiB/s against 4.91, at 3.40 s/GiB in the mount and 2.63 in the nodes. With dropping nodes 4.83 against 6.71 |
| The ciphertext is sent without a copy, by `vmsplice` and `splice` from a ring of 8 MiB for each thread | 4.93 (4.81-5.12) against 4.69, and 2.71 s/GiB against 2.99. With dropping nodes 6.72 against 6.62, and 2.67 s/GiB against 2.64 |
| Encoded blocks stay where they were written, and are not moved to their slots (e716685e) | On a loaded Zen 5 the copies rose from 0.04 to 0.06 s/GiB, because hashing then gathers each block |

- **Uploading on the receiving thread** was expected to win, since it does in the stand-alone pipeline: 8.45 (8.41-8.57) GiB/s against 8.03 with dropping sinks. But that
  gain is 5%, and the pipeline has no cost for each request. The product sends three times as many. At 12+3 a chunk of 16 blocks would also be cut as 8+3, which adds
  10% to the link time, and indexes and trees would triple.
- **The send without a copy** saves the kernel's zeroing and copying of cold socket pages. When the receiver frees them promptly they are cheap, and the gain disappears.
  It would also need a pool that holds only ciphertext, since the kernel can read a page after its request has failed. Measure it again on a real network card.

## The result

A third series, of the final code, which also keeps recent uploads in memory.

| Case | Release 0.4.0 | Now | Ratio | Goal |
|---|---|---|---|---|
| Random data, GiB/s | 2.00 (1.86-2.00) | 4.80 (4.77-4.80) | 2.40 | 2.5 |
| bf16, GiB/s | 1.95 (1.91-1.96) | 4.90 (4.61-5.03) | 2.51 | 2.5 |
| Dropping nodes, GiB/s, over the inline pipeline's 8.40 (8.04-8.85) | | 6.68 (6.67-6.68) | 0.80 | 0.75 |
| Beside an idle reader, a mapping and a scanning reader, over the cycle alone | | 4.70, 4.72, 4.24 | 0.98, 0.98, 0.88 | 0.9 |
| 200,000 tiny writes, s | 25.4 (22.2-28.1) | 3.43 (3.02-3.56) | 7.4 | 10 |
| The same with `mount.passthrough = false` | | 9.65 (9.31-10.29) | 2.6 | 2 |

## What stands in the way

The tiny writes were not profiled. **The goal of 2.3 s/GiB is missed, at 3.05.** The pipeline, which does only the work for each byte, takes 2.59 (2.49-2.62) beside sinks that decrypt.

1. **AES-GCM is 30% of all CPU time.** OpenSSL 3.6 uses the wide AES instructions only with AVX-512, which Zen 3 lacks. On a loaded Zen 5 a record took 0.8 µs with them and 3.3 to 5.8 µs
   without. conda-forge has neither isa-l_crypto nor intel-ipsec-mb, and we did not write a cipher.
2. **Six to seven cores stay idle** while threads wait in run queues, in the pipeline too. That is [this kernel's scheduler](cycle-cpu.md).
3. **The cost of each request** is about 12% of all CPU time, with no function above 2%. A delta becomes three chunks, or 18 requests.

On a machine with a load average of 130 to 200, the 200,000 tiny writes took 10.6 s (8.8-15.9) in release 0.4.0, 6.1 s (5.8-10.4) with two mounts and 12.3 s (10.0-12.7) with one.
So the poll after a small write gains nothing where no core is idle.
`torch.save` of 0.5 GiB took 0.85 s (0.70-1.32) there in the old release and 1.07 s (0.56-1.34) now, in five alternating runs, which shows no difference beyond the noise.

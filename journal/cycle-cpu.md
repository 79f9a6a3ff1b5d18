# What limits the parallel cycle

## Problem

At 2b1ef4a the cycle with discarding nodes ran at about 4 GiB/s against a target of 10, with six or seven of 32 cores idle.
We assumed that a lock serialized it. Both the assumption and the target were wrong.

- **The target came from another processor.** Virtual machines call Zen 3 and Zen 5 "AMD EPYC"; only `cpu family`, 25 or 26,
  tells them apart. With every core busy, BLAKE3 takes 0.36 and 0.18 s/GiB, and an uncached `memcpy` 0.77 and 0.18. The Zen 3
  machine copies 42 GiB/s in all, so its second 16 cores raised the cycle only from 2.92 to 3.87 GiB/s.
- **The idle cores are the scheduler's.** While 6.2 cores were idle, 22 threads waited in run queues. In a `sched_switch` trace,
  some thread was runnable during 97% of the idle time. Using those cores would gain 24% at most.
- **No function dominates.** Of the mount's 2.6 s/GiB under `perf` on Zen 5, encoding took 0.54, `send` 0.45, the FUSE threads
  0.44, softirqs 0.30, `memmove` 0.23 and AES 0.17.

So targets are now ratios to `pipeline_fs` in the same run: a daemon that does only the work per byte. It takes the same
`sparsefs bench` as the product. A first version had its own FUSE loop and a cheaper writer. To check that the rewrite had
not lowered the roofline, the two alternated three times on an idle Zen 3: 6.20 and 6.06 GiB/s, at 2.66 and 2.61 s/GiB.

## Changes

Each alone on 2b1ef4a, on 16 cores of a busy Zen 5 machine. Medians and ranges of three alternating runs, over loopback.

| Change | GiB/s | Mount s/GiB | Nodes s/GiB | Kept |
|---|---|---|---|---|
| None | 4.32 (4.25-4.36) | 2.10 | 1.10 | |
| Reno on loopback | 4.61 (4.52-4.77) | 1.83 | 1.03 | Yes |
| The encoding thread encrypts and sends | 4.42 (4.22-4.53) | 2.00 | 1.13 | Yes |
| 2 event loops for a local node, not 16 | 4.42 (4.28-4.55) | 2.12 | 0.95 | Yes |
| BoringSSL | 4.59 (4.39-4.67) | 1.95 | 1.02 | No: f8d8639 |
| All four | 5.23 (5.09-5.29) | 1.69 | 0.90 | |

Twenty minutes later the same pair gave 3.37 and 3.67 GiB/s, and on an idle Zen 3 it gave 4.11 and 4.59. With three writers,
and so at equal rates, the four saved 29% of the mount's CPU time there and 32% of the nodes'.

- **Two of them only correct the benchmark.** BBR without `fq` arms a timer for each burst, at 7 to 10 µs in these machines,
  and six nodes had run 96 event loops on shared cores.
- **Sending on the caller's thread** gains about as much as the noise, but removes a third of the context switches. A put or
  get borrows an event loop that has no thread (`CallerLoop`), so the state machine and the connection pool are unchanged.
  Its requests advance only while it waits for them, and a fragment's latency includes the sending of its siblings. The
  first bound of 128 loops would have been used up by puts alone; it is 512, with the I/O threads as the fallback.
- **BoringSSL** encrypts from the caller's buffer, where OpenSSL copies first. It is not in conda-forge, so the project
  would vendor a second TLS library and follow its security fixes, for 7%. The commit named above is a record: it was built
  and measured on 2b1ef4a only.

## What failed

Screened with one to three runs, mostly on top of the changes above.

| Idea | Result |
|---|---|
| Socket buffers of 2 MiB, batches of 128 or 512 KiB, `SO_RCVLOWAT` of 1 MiB, mimalloc | Within the noise |
| `SCHED_BATCH` for uploaders, one scheduler autogroup, pinned workers | Within the noise |
| 16 to 32 uploaders in place of 64 | The same rate; up to 5% less CPU time |
| Packing partial chunks together | A quarter fewer requests and nodes 3% to 9% cheaper, at the same rate |
| AWS-LC | 0.35 s/GiB to encrypt uncached bytes, against OpenSSL's 0.29 and BoringSSL's 0.17 |
| Steering softirqs to the nodes' cores, to subtract them from the mount | 1.52 s/GiB either way |
| Kernel read-ahead of 8 MiB, for cold reads | One stream went from 1.44 to 1.52 GiB/s |

Not tried: kernel TLS, FUSE over io_uring and a larger `max_pages`, which the kernel lacked or had behind a system-wide
setting; `MSG_ZEROCOPY`, which loopback cannot show; and cloned FUSE descriptors, since the queue's lock takes under 0.01 s/GiB.
No real NIC was measured. By the pipeline's stages, 100 Gbit/s needs an estimated 13 to 16 Zen 5 cores, or 19 to 24 of Zen 3.

## A second profile

With the send window, the cycle stood just short of its three targets. Medians of three alternating rounds of 600 deltas on an idle Zen 3:

| Variant | GiB/s | Mount s/GiB | Nodes s/GiB |
|---|---|---|---|
| The pipeline | 6.03 | 2.54 | 1.46 |
| The product | 4.40 | 3.37 | 2.14 |
| TLS 1.3 records protected by our own code, with OpenSSL's handshake and AES-GCM (215b340) | 4.84 | 3.04 | 2.01 |
| The same without the send window | 4.87 | 3.01 | 2.04 |

- **The miss is OpenSSL's record layer.** It copies each byte into its buffer and the BIO copies it again, on both sides, and the pipeline does
  neither. Without those copies the ratios are 0.80, 1.20 and 1.38, which meet all three targets. The commit passed tests against OpenSSL and
  etcd, and was removed: 10% on a saturated machine does not justify maintaining a part of TLS.
- **The send window was blamed for 8% of the mount's CPU time, and takes about 1%.** On loopback it grows to over 200 MiB, so a fragment is
  one grant. It is unchanged.
- AES-GCM alone is 30% of the mount's and the nodes' time together.

| Also tried | Result |
|---|---|
| OpenSSL's read-ahead, so that `recv` fills its buffer directly: 260 KiB; 100 KiB | Nodes 15% more expensive; within the noise |
| Batches of 130 or 260 KiB, which hold whole records | Within the noise |
| Prefetching each record's source or destination | Within the noise |
| 8 chunks prepared at a time in place of 32 | Within the noise |

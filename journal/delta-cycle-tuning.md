# Tuning the delta cycle

The first full-size run gave 874 MiB/s with 4+2, 2.5 times SeaweedFS. Unless a row says otherwise, figures are cycles of
500 deltas on 32-core virtual machines whose disk rate varies by a factor of two within minutes.

## What was kept

| Change | Its own gain |
|---|---|
| [Buffers in huge pages](huge-page-buffers.md) | 9% to 30% |
| [Preallocated runs](store-disk-layout.md#preallocated-runs) | 8% |
| Not uploading bytes that a later layer has replaced | On a 4 GiB file, where 46% of the bytes are overwritten, 1.43 falls to 1.10 bytes sent per byte. On a 40 GiB file 1.50 falls to 1.46 |
| All three, on the 4 GiB file | 1,071, 870 and 1,174 MiB/s became 1,753, 1,915 and 1,670 in alternating runs |

An upload now checks its chunk against the later layers of the same epoch just before it reads it. A later epoch does
not count, because the cut between them may be committed alone. Chunks of over 256 pieces are not checked, since that
would hold the file's lock against tiny writes.

A larger staging area would let more overlap cancel: with 4 GiB, that benchmark could send as little as 0.81 bytes per
byte (calculated). It stayed at 1 GiB. The real job overwrites few of its own bytes, and the backlog is what an fsync
blocks writers for. Instead the suite's cycle moved to a 40 GiB file, so that the gain does not flatter the result.

On the 40 GiB file, the final code is only 1.2 times as fast as the baseline, d49c4c8, with 4+2, and 1.35 times with three
copies ([figures](../docs/performance.md)): on those machines the baseline was already at the disk's rate. With the store
on tmpfs it is 14% slower, with overlapping ranges. A run in one file probably serializes a node's writes on tmpfs's inode
lock. We did not isolate that, and kept the layout that is faster on a disk.

## The disk has a cliff

In the suite, three copies ran at 200 to 630 MiB/s, but alone at 680 to 900. We suspected compaction and the lookups in
a dense base. `fio` alone, writing seven times 4 GiB without deleting, gave 2,713, 2,353, 2,244, 2,463, 2,827, 1,927 and
776 MiB/s, and after deleting the files 2,401, 2,736, 2,281, 2,329, 2,813, 2,922 and 559. The virtual disk slows down at
about 24 GiB of new data. A base file and one cycle in three copies cross that, and with 4+2 they do not, so the
comparison with SeaweedFS's three copies was unfair to SeaweedFS. Each cycle now runs on a new cluster with a sparse base.

At first the cycle under the remote profile still followed the plain one on the same cluster, and took 0.95, 1.65 and
1.51 times as long, with flushes of over 2 s. We suspected the hedging delay, which is also 2 s. With the store on tmpfs
there was no such tail, and on a cluster of its own the ratios were 0.73, 1.12 and 1.05. That machine's disk probably had
a lower cliff; flushes with three copies were as slow there, on the baseline, d49c4c8, too.

## CPU time of the mount

The target is 1.5 s/GiB. The same code took 2.1 to 3.5 on one machine and 3.7 to 5.0 on others. The profile is flat:

| Part | Share |
|---|---|
| `send`, with the receiver's TCP work that loopback runs in the sender | 25% |
| TLS: encryption 6%, two copies 8%, allocation 2% | 16% |
| Hashing, erasure coding, checksums, and the read from staging | 24% |
| The FUSE read and the write to staging | 18% |
| Context switches and the rest | 17% |

These were tried with the store on tmpfs, three or more alternating runs on an idle machine, and were not kept:

| Variant | MiB/s | CPU s/GiB |
|---|---|---|
| Unchanged | 2,164 to 2,501 (one cycle at 826) | 4.46 to 4.96 |
| `SO_RCVLOWAT` inside bodies, and OpenSSL keeping its buffers | 2,269 to 2,516 | 4.16 to 4.62 |
| CUBIC in place of BBR | 2,335 to 2,478 | 4.31 to 4.57 |
| 6 I/O threads in place of 16 | 2,174 to 2,297 | 4.14 to 4.48 |

BBR's pacing timers were about 6% of the first machine's profile, but congestion control stays the host's
choice. Twice the upload concurrency was slower, because fewer overwritten bytes were still waiting. Throughput on tmpfs
did not move with any thread count. Each byte is read or written about 20 times between the application and the page
in tmpfs, so we believe that memory bandwidth is the limit, but these machines have no counters to confirm it.

Reaching 1.5 needs fewer copies: kernel TLS, and splicing from FUSE into staging. Neither was built. Each needs a second
path for kernels or users without it, and by the profile they would save about a fifth together.

On tmpfs, memory that the hypervisor has reclaimed also matters: first-touch faults in the store nodes took 28% of all
CPU time in one run, and a cycle then drops to 760 to 1,600 MiB/s.

## Correction

The guess about memory bandwidth was wrong. At 2.2 GiB/s the cycle touched at most 91 GiB/s of memory, and 32 threads move 195
to 298. The limits were a thread that was woken under the file's mutex, and tmpfs's inode lock in the store nodes. See
[the write pipeline](write-pipeline.md) and [the put path](node-put-path.md).

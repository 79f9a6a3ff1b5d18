# A store node's put path

## Problem

At 307d16b a put moved from the event loop to a worker, which slept in its write and in two syncs: about nine context
switches per fragment. The disk path cost about 0.55 CPU s/GiB, against 0.08 for `fio` with io_uring. The goals were 0.9
CPU s/GiB for six nodes that discard, 2.5 times the cycle's rate on tmpfs, and no loss on a disk.

## Design

The event loop that received a record verifies it, reserves its space and submits the write to io_uring. One thread per
disk takes all completed writes as a batch: it syncs their data files, writes their index entries, syncs the index, and
replies. Writes that end meanwhile are the next batch, so there is no timer.

- Whatever may block goes to a worker: the put that starts a run (`fallocate`), a replacement's cleanup, and every write
  where io_uring is forbidden. A write that fails in the ring is repeated with `pwritev`, because the ring also fails for
  its own reasons, such as the exit of the submitting thread.
- A process cannot exit during `pwritev`, but it can during an io_uring write. The write could then land on space that
  the restarted node has reused. A request keeps its file open, so each data file has an `flock`, and a start waits for
  it. This hazard was found by reasoning; the test covers the wait, not a late write.
- tmpfs locks the inode for every write, so there records rotate over the four files. The layout on a disk is unchanged.

Not built: `pwritev` on the event loop, with which a stalled disk would stop pings and reads; and a ring per loop, which
would still need a shared queue for the syncs.

## Measurements

`python -m bench cycle`: d73e3fb against 307d16b with only the discard fault added, alternately, with 800, 500 and 300
deltas. A second mount checked every stored byte. The 32-core VM ran nothing else, but **its host was overloaded**: the
vCPUs waited 290 to 550 s in each round of about 100 s, and 307d16b reached half of its usual rate at up to twice its
usual CPU time. d73e3fb also stages writes in memory, so the rates do not isolate the nodes. All three rounds:

| Store | GiB/s, 307d16b | GiB/s, d73e3fb | Nodes' CPU s/GiB, 307d16b | Nodes' CPU s/GiB, d73e3fb |
|---|---|---|---|---|
| Discarding | 1.58, 2.34, 1.09 | 3.12, 3.52, 1.80 | 3.60, 3.53, 3.91 | 2.71, 2.63, 2.88 |
| tmpfs | 1.50, 1.04, 1.16 | 1.32, 1.03, 1.45 | 6.79, 5.50, 5.18 | 5.90, 6.00, 5.30 |
| Disk | 1.29, 0.95, 0.98 | 1.75, 1.04, 0.92 | 4.08, 4.63, 4.69 | 2.76, 3.61, 3.81 |
| Disk, without io_uring (first round) | | 1.34 | | 3.35 |

The nodes use 25% less CPU time when discarding, and 19% to 32% less on the disk, where the rates overlap. **Both other
goals were missed.** Even 25% off the 2.0 s/GiB of a quiet machine would be 1.5, and tmpfs shows no gain. Its cause was
not found; one candidate is the first touch of memory that the hypervisor has not backed.

Each change alone, as the nodes' CPU s/GiB in three alternating runs of 300 deltas at a load average of 70 to 160:

| Variant | Discarding | tmpfs |
|---|---|---|
| All changes | 2.00, 2.24, 2.02 | 4.10, 3.64, 3.97 |
| OpenSSL frees its buffers after each record | 2.24, 2.08, 1.78 | |
| No `SO_RCVLOWAT` | 2.21, 2.04, 2.17 | |
| 4 event loops per node in place of 16 (not adopted) | 2.02, 1.85, 1.96 | |
| Runs in place of rotation | | 4.34, 3.73, 4.46 |
| Worker threads in place of io_uring | | 4.07, 3.55, 4.07 |

No single change stands out of that noise. Cumulatively, two cycles each under similar load:

| Step | Discarding | tmpfs |
|---|---|---|
| da9babc | 2.02, 2.10 | 4.41, 4.92 |
| The put path, with rotation | 2.03, 2.11 | 3.45, 3.55 |
| Also the [transport's buffers](http-transport.md#buffers-and-wakeups) | 1.73, 1.89 | 3.33, 3.38 |

We expected the thread change to be a large part of a discarding node's time. The workers had 12% of the profile, and
that included the checksums. What remains is 18% `memmove` (mostly OpenSSL's copy into the cold body buffer), 16% the copy
of `recv`, 13% AES-GCM, 6% context switches and 4% CRC-32C; the rest is spread thinly. Fewer loops per node may help: the
one run on the overloaded host gave 2.32 against 2.71. It was not adopted, because the effect on reads is unmeasured.

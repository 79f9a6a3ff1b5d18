# The baseline

The baseline is commit `d49c4c81c43a87cb474800f2ceb35e6ef0ea2e73`, the first one seen to run the delta cycle from
start to finish with every byte verified on a second mount. To time it alternately with the current build, build it in
another checkout and pass both binaries to `make bench` with `--binary` (docs/benchmarking.md).

**The machine was shared and heavily loaded**: 32 cores with a load average of 22 to 102 from compilers and other
clusters, and one disk for all. The files are also small. These figures show that the job ran; a later version must be
compared with a new run of that commit, not with them.

## `make demo`

Three copies, the whole cluster on tmpfs, one run:

| | Time | Written | Sent to the store | Received |
|---|---|---|---|---|
| Publish 2 GiB | 3.27 s | 2 GiB | 6.00 GiB | 0 |
| Three cycles of 20 deltas | 0.59, 0.90, 0.46 s | 534 MiB (494 MiB dirty) | 1.55 GiB | 0 |
| Verification on the other mount | 2.76 s | | 0 | 2.01 GiB |

## The suite at `--scale 0.15`

A 614 MiB file and cycles of 75 deltas, in three alternating rounds, in MiB/s:

| | Round 1 | Round 2 | Round 3 | Median ratio within a round |
|---|---|---|---|---|
| Disk roofline | 1559 | 1968 | 1059 | |
| Cycle, SeaweedFS | 450 | 236 | 359 | |
| Cycle, 4+2 | 649 | 758 | 517 | 1.44x SeaweedFS, 55% of the disk |
| Cycle, 3 copies | 668 | 483 | 443 | 1.48x SeaweedFS, 106% of the disk |
| Cycle, 4+2, store on tmpfs | 553 | 616 | 843 | 3.0 mount CPU-seconds per GiB |
| Publish, 4+2 | 660 | 571 | 512 | 64% of the disk |
| Cold read, SeaweedFS | 1104 | 536 | 664 | |
| Cold read, 4+2 | 935 | 721 | 518 | 0.85x SeaweedFS |

A disk utilization above 100% shows the noise: the roofline itself varied by a factor of two. The store on tmpfs was no
faster than on the disk, so the disk was not the limit for 4+2 under this load.

One round at `--scale 0.1` covered the other rows:

| | Result | Target |
|---|---|---|
| Cycle time under the remote profile | 1.08x | 1.15x |
| fsync after writing at 256 MiB/s | 0.04 s | 0.3 s |
| 20,000 tiny writes | 1.52x the discarding daemon; fsync 0.06 s | 2x; 1 s, for 200,000 |
| 200,000 tiny writes | 9.1x that time; 104 MiB of memory | 12x; 1 GiB, for 2,000,000 |
| 4 KiB commit, p99 | 33 ms; 46 ms with 35,000 extents | 20 ms |
| Rewrite of 410 MiB with one delta changed | uploads 4% | 10%, with 1% changed |
| Read-modify-write | downloads 0.97x the bytes read | 1.2x |
| Cold mmap | 0.89x the read rate | 0.5x |
| Cold random 4 KiB read | 1 round trip, 65 KiB | 1, 128 KiB |

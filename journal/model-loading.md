# Loading a model from a distant store

## Problem

With 20 ms of latency and 1% errors, safetensors and `torch.load(mmap=True)` ran at 0.35 to 0.56 of a sequential read. Both
visit the start of every tensor before they return: 0.6 to 0.76 s for 27 tensors. The copy then jumps within each layer,
because safetensors stores tensors by name, and read-ahead starts again at every jump.

## Options

| Option | Result |
|---|---|
| Download the whole file when it is mapped | Not built: a program that lists the tensors, or loads one shard, would fetch 800 GiB |
| Take the offsets from the safetensors header or the ZIP central directory | **Chosen.** The loader has just read those bytes, and a wrong index costs only time. The visits fell to 0.31 to 0.39 s and 0.17 to 0.21 s, in single runs on a busy machine |
| [Fill the page cache](page-cache-prefill.md) up to 512 MiB ahead in a mapping | **Chosen.** That is more than a layer, so the download goes on in file order while the loader jumps |

Wrong guess: a visit is one request. On Linux 7.3 each of safetensors' was two of 1 MiB, in either order, so the first
version, which compared consecutive requests, predicted nothing for it.

## Measurements

`python -m bench model-loading` under that profile, on 32 idle Zen 3 cores and Linux 6.18, with bf16 weights, which
d14f58f stores compressed. Rates are over the same binary's sequential read; medians (ranges) of three rounds.

| Model; prefill threads | Read, GiB/s | PyTorch threads | safetensors | `torch.load` |
|---|---|---|---|---|
| 72 tensors, 3.25 GiB; 12 | 2.21 (2.14-2.28) | 1 | 0.86 (0.80-0.89) | 1.05 (0.99-1.08) |
| | | 16 | 0.65 (0.65-0.67) | 0.64 (0.60-0.65) |
| 216 tensors, 624 MiB; 4 | 1.75 (1.60-1.78) | 16 | 0.59 (0.56-0.67) | 0.39 (0.38-0.43) |
| The same on 2b1ef4a | 1.22 (1.21-1.26) | 16 | 0.69 (0.66-0.70) | 0.68 (0.65-0.74) |

The default is 12 threads, which cost one stream nothing. Neither model was timed with both counts.

## Sixteen threads

The first guess was that sixteen streams divide the read-ahead window. Traces of each request, fetch and store showed larger causes
for the model of 624 MiB:

- Threads that fault within one small tensor split the kernel's read-around. `torch.load` sent 15,600 requests of 29 KiB on average.
- These arrive out of order, so few ended a run, and the prefill began only after 430 MiB.
- safetensors' visits read 2 MiB for each tensor on one thread, and took longer than a sequential read of the file.
- Read-ahead loaded 314 MiB from the disk tier again, of 420 MiB stored.

| Change | Reason |
|---|---|
| Two jumps to consecutive members start the prefill | The download overlaps the visits, and the copy finds its pages. Only 32 early requests count |
| The prefill prefetches its ranges, from the reader's offset on | It knows what it will read, so a jump needs no new window |
| The plan outlives the handle of the visits | `torch.load` closes it before the first page fault. A run that lost the plan stored every page twice. Only offsets are kept, since the file may change |
| Read-ahead skips what a mapping has read | A stream that reads such ranges again has lost its pages, and skips nothing |

Seconds on a busy Xeon (family 6, model 207). The changes were not timed separately.

| 16 threads | safetensors: before; after | `torch.load`: before; after |
|---|---|---|
| 624 MiB, minutes apart | 0.63, 0.68, 0.74; 0.34, 0.42, 0.50 | 0.92, 1.03, 1.06; 0.38, 0.39, 0.50 |
| 2 GiB, alternating | 1.46, 1.50; 1.01, 1.10 | 1.45, 1.62; 1.02, 1.09 |

On idle Zen 3 cores the [medians](../docs/performance.md#loading-a-model) are 0.83 to 1.04 of a sequential read, also for three sizes that
were not used for tuning. Random page faults download the same bytes as before, and 30 random mapped regions of 1 to 16 MiB
989 MiB in place of 1,038. That is still 4.3 times what they read.

**Failed:** the first detector ignored requests that read-ahead had covered, which with small tensors is nearly every visit of safetensors.

## What is left

A loop over `safe_open(...).get_tensor` makes no visits first. With 16 threads and the small model it reached 0.75 on the Xeon.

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

## What is left

Sixteen threads miss the target of 0.8. They start sixteen short streams in every tensor: in a trace with 4 prefill threads,
about 70 MiB of 1,250 had to start a fetch, against 2 to 4 with one thread, and the prefill supplied under a third of the pages.

`torch.load` of the small model is slower than on 2b1ef4a: 0.68 GiB/s against 0.83, while safetensors rose from 0.84 to
1.03. Compression, the prefill and the fetches of tensor starts were not separated as causes.

# The value of st_blksize

## Problem

`st_blksize` was 1 MiB, the largest FUSE request, for the sake of `cp`. Python 3.12 sizes the buffer of every file by it. A
killed job that did not flush kept 0 of 20,000 rows of its log, where a local disk kept 19,870, and each random read of 2 KiB
fetched over 2 MiB.

## Options

One build, with Python's `buffering` argument in place of the attribute, on a file of 128 MiB. The machine had a load of 40
to 75 on 32 cores.

| Buffer | KiB fetched per random read, 3 runs | Writing 8 KiB at a time, s, median of 9 |
|---|---|---|
| 1 MiB | 2,151 to 2,700 | 0.15 |
| 128 KiB | 191 to 216 | 0.19 |
| 64 KiB | 130 to 133 | 0.29 |
| 4 KiB, as on ext4 | 66 to 75 | 0.7 to 5.1, in 3 runs with writes of 2 KiB |

A writable handle bypasses the page cache, so each buffer is a round trip to the mount. 64 KiB, the unit of a fetch, was the
first choice, until the longer series showed its cost. 128 KiB is also the least that `cp` and `cat` use. A value that depends
on the file does not help, because a log and the target of a copy are both empty when they are opened.

## Result

The killed job keeps 17,065 rows. Seconds for 128 MiB, as median and range of 7 alternating runs, with 20 ms of store latency,
cold readers and a load of 50:

| | 0.2.0 | 128 KiB |
|---|---|---|
| `cp` into the mount | 0.20 (0.18 to 0.28) | 0.23 (0.20 to 0.29) |
| `cp` out of it | 0.30 (0.24 to 0.73) | 0.33 (0.29 to 0.51) |
| `cat` | 0.25 (0.20 to 0.62) | 0.29 (0.21 to 0.76) |
| Python, reads of 8 KiB | 0.20 (0.17 to 0.38) | 0.21 (0.20 to 0.28) |
| Python, writes of 8 KiB | 0.14 (0.13 to 0.23) | 0.18 (0.12 to 0.23) |
| `safetensors.numpy.load_file` | 0.28 (0.22 to 0.37) | 0.27 (0.22 to 0.32) |

The reads differ by less than the noise: in another series `cat` and `cp`, with the same buffers, were faster than on 0.2.0.
The writes lose 0.03 to 0.04 s in every series, about 40 µs for each additional request. A write larger than the buffer, such
as a tensor or a delta, is not affected.

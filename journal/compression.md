# Compressing weights

A cycle on a limited link takes as long as its bytes need, and with 4+2 each written byte cost 1.52 on the wire. Weights
look random to a general compressor, but their exponents have under 3 bits of entropy. The codec has to keep up with a
25 Gbit/s link on about one core, and it sees only bytes: no type, no tensor boundary, and deltas that start at any offset.

The comparisons were made with a prototype on 2b1ef4a, on a loaded Zen 5, so rates vary by a third. *Pretrained* is
RoBERTa-base, cast from fp32. The other data is from a transformer of 12 million parameters after 598 AdamW steps.

## The codec

The alternatives were told the type and the byte phase, which the product cannot know.

| | Pretrained bf16, % | fp32, % | `torch.save`, % | Half-pruned bf16, % | Encode / decode of bf16 from DRAM, GiB/s |
|---|---|---|---|---|---|
| zstd -1 | 78.4 | 92.8 | 89.7 | 50.3 | |
| Byte planes, zstd -1 | 68.8 | 84.9 | 81.2 | 46.1 | 0.4 / 1.5 |
| Byte planes, Huffman | 66.8 | 83.4 | 79.8 | 41.8 | 1.0 / 2.1 |
| Fixed-width codes for a window of exponents | 70.5 | | | 93.7 | 7.8 / 9.4, AVX-512 only |
| **Unary planes** | 67.9 | 83.9 | 80.6 | 44.4 | 6.6 / 5.7; with AVX2, 3.5 / 5.0 |

Huffman wins one point for six times the CPU time, and through a private interface of zstd. The exponent window is the
fastest, but knows only bf16, and zeros ruin it. A unary code is nearly optimal here because each exponent is about half as
frequent as the one above it. Stored transposed, as one bitmap per value, it is a compare and a byte compress per 64 bytes.
It gains nothing on int8, where Huffman reaches 92.5%.

Four planes cover elements of 1, 2 and 4 bytes at every phase. A sample of 1 KiB chooses each plane's coding, and every
fourth block is probed first, so random data is rejected at over 300 GiB/s and is never copied. The bytes are equal on all
seven x86 instruction sets, as they must be: a host recognizes an unchanged chunk by the hash of its stored bytes.

## The layout

A reader must find a block without a second round trip, and each commit rewrites the leaves that it touches.

| Layout | Stored %: bf16; `torch.save` | Tree of 800 GiB, before: 17 MiB | Round trips |
|---|---|---|---|
| Offset table in the chunk | 67.9; 80.8 | 19 MiB | 2 |
| Offset table in the reference | 67.9; 80.8 | 53 MiB | 1 |
| Stored blocks of 64 KiB, plain lengths in the reference | at best the same | 42 MiB | 1 |
| One slot size | 68.8; 83.6 | 20 MiB | 1 |
| **Two slot sizes and a bitmap** | 68.3; 81.6 | 21 MiB | 1 |

These are calculated from measured block sizes. With one size, a single incompressible block cancels its chunk's gain.
Fragments still end at multiples of 64 KiB. A 4 KiB stride would save 1% more with 4+2 and 3% with 12+3, but needs a new
fragment format. As it is, the store, repair, S3 and peers did not change.

Two consequences were easy to miss:

- Equal chunk IDs no longer mean equal file bytes, because a file can contain another chunk's stored bytes. Leaves, diff,
  relocation and the test for unchanged chunks compare the encoding too.
- A slot usually spans two hash blocks, so a cold 4 KiB read receives 103 KiB in place of 67.

## Small reads

The prototype had one CRC-64 per block, so a 4 KiB read decoded and checked 64 KiB: 41 to 52 µs from the memory tier, against
26 µs for plain data.

| Option | Assessment |
|---|---|
| Cache decoded blocks | Helps only the second read of a block, and needs memory |
| Code 16 KiB or 4 KiB at a time | An estimated 1 or 2.4 points larger, which every cycle would pay |
| **Decode a range, with a CRC-32C per 4 KiB** | 56 bytes more per block, 0.09 points |

The position of a range in each bitmap is the count of set bits before it in the previous one, so the block's format did not
change. 32 bits suffice, because BLAKE3 covers the stored bytes, and this checksum only has to catch a faulty decoder, a wrong
slot or a flipped bit. Now the read takes 21.7 µs against 17.9, and from the disk tier 67 against 59. Decoding the page takes
0.9 µs if the slot is in the processor's cache and 3.9 µs if it is not, so what remains is memory latency. The disk tier
also reads and checks the slot's twelve pages in place of one. Prefetch instructions for the bitmaps and the raw planes saved
about 1 µs of the 22. With them, and without the slot-sized buffer that each hit allocated and did not use, the difference is 2.4 µs
(36.2 against 33.8, in a run on Zen 3 in which both were slower).

The first benchmark timed the two kinds of data one after the other, and gave 18 to 39 µs for the same random data: wakeup
times drift by more than the difference. The reads now take turns.

## The scheme hint

A get must know k and m to know which nodes to ask, and a wrong guess costs a search. In a file that alternates between 4+2 and
2+1, 23 cold reads made 303 requests. With the put's scheme in each leaf reference they make 34, in one round each.

Tree nodes have no hint, in their parent or in etcd. A parent is hashed before its children are stored, which is what lets a
commit put all nodes at once. Waiting for the children's schemes would add a round trip per level to every commit, to save one
per leaf of up to 1,024 extents, on a cold host, after the cluster has changed its code.

## No patches against the base

Storing the difference from the previous revision looked like the larger gain. Sizes with zstd -1, in % of the plain size:

| State | Learning rate | Alone | XOR with the base after 1; 10; 100 steps |
|---|---|---|---|
| bf16 weights | 1e-6 | 69 | 1.7; 7.9; 19.6 |
| bf16 weights | 1e-5 | 69 | 7.5; 19.5; 33.6 |
| bf16 weights | 3e-4 | 69 | 24; 43; 58 |
| fp32 weights | 1e-5 | 85 | 50; 60; 67 |
| Adam's first moment | 1e-5 | 85 | 83; 85; 86 |
| Adam's second moment | 1e-5 | 81 | 71; 78; 81 |

Every 4 KiB page changed in every case, so skipping equal blocks gains nothing. A patch needs the base's bytes on the host:

| Job | The base | Calculated gain over compression |
|---|---|---|
| 25 GiB of scattered deltas in 800 GiB | An 8 GiB cache holds 1.5% of it | 1.01 |
| Read, modify, write | Present, but its download limits the cycle | At most 1.3 with 12+3, 1.5 with 4+2 |
| Temporary file and rename | Unknown until the rename | 1 |
| A checkpoint with Adam's state every 100 steps | If it fits | 1.04 to 1.2 |
| bf16 weights rewritten at every step | If they fit, and writes filled the cache | 1.6 to 6 |

Only the last job would repay a chunk that depends on another, in reads, collection and compaction. If it appears, the smallest
design is a third kind of reference that names a base which is not itself a patch, and a sparse kind of plane, because a unary one
costs at least a bit per byte.

## Speed without a link limit

Compressing and checking run at 6.1 and 6.4 GiB/s a core (4.6 and 5.3 with AVX2), which suggested a slower local cycle. It was 1.11
times as fast as with random data in both runs, at nearly the same CPU time of the mount (3.3 and 3.4 s/GiB against 3.3 and 3.2),
because a third less is hashed, coded and encrypted. With nodes that discard, the ratios were 0.99 and 1.07, and for `cp`, 0.99 and 0.81.
That last figure did not repeat: in eight alternating copies on a loaded Zen 5, bf16 was 0.97 to 1.26 times as fast.
Random data was no slower with compression on than off. A third run timed out on a busy host.

## Test data

`bench --data bf16` generates inside the timed cycle. Signs and mantissas come from the same SplitMix64 word as random data, and
11 of the bits that the exponents replace select four exponents from a table: 4.0 GiB/s a core, against 6.5 for random bytes. The
table is built with integers, so every host gets the same. Deviations within a factor of 2.6 stored 67.7%, which flattered the
codec; a factor of 4 gives the 68.3% of pretrained weights.

The history checker's cells, a stamp and a counter, all became compressible, which would have left plain chunks untested. The stamp
now selects one of three codes for the counter. In the model test, chunks of 8 to 32 bytes never reached the codec, so a quarter of
the scenarios use a larger unit. The changed random sequence also exposed an unrelated fault in the rules for killed writers.

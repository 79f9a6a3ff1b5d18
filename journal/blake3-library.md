# BLAKE3 from LLVM

## Problem

Every byte is hashed once when it is written and once when it is fetched, so the hash sets a floor under the mount's CPU
time. The hash also names chunks, so it must resist collisions.

| Hash | GiB/s on one core of the development machine |
|---|---|
| SHA-256, with the processor's SHA instructions | 1.4 |
| BLAKE3 | 3.8 to 5.0 |

## Options for the library

1. **The reference C library.** conda-forge's `blake3` is the Python binding, and there is no package of the C library.
2. **A copy of its source in the repository.** About 10 files of assembly and intrinsics, which nobody would update.
3. **LLVM's copy.** `libLLVMSupport.a` holds the reference implementation with its SIMD dispatch, behind a C interface
   (`llvm-c/blake3.h`). The linker takes only those objects, so the binary does not depend on LLVM.

The third was chosen, because a package keeps it current. This entry was written after the fact, from the code and the
package list; no speed of the first two was measured.

## Cost

`llvmdev` and what it requires are the largest part of the build environment. `src/base/hash.cc` is the only file that
names the library, so a package of the C library can replace it with no change to any format.

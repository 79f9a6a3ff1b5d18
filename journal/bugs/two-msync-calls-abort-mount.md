# Two `msync` calls could abort the mount

**Found by** a language model that reviewed release 0.5.0. It was not seen on a live mount.

**Cause.** `WriteGate` had one waiter, and relied on the backing inode's lock. Each cache generation has its own, so a second caller could replace the first, and fail a `CHECK`.

**Fix.** The gate has a list of waiters, and counts its closures. It has no cost.

**Test.** `EachCacheGenerationCanWaitForItsOwnBarrier`.

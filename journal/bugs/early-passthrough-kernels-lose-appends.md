# Linux 6.9 to 6.11.5 would let an append overwrite a synced row

**Found by** a language model that reviewed release 0.5.0 against the kernel's source. Nobody has run such a kernel.

**Cause.** Before Linux commit 20121d3f58f0, a passthrough write does not raise the outer inode's size. A plain append after an `O_DSYNC` one uses that size with no request.

**Fix.** A cold start on those releases makes no backing mount, and logs why. A handover keeps the backing mount that it inherits.

**Cost.** The writes to one file run one at a time there.

**Tests.** `test_passthrough_is_refused_on_kernels_that_lose_its_appends` and `FirstReleasesWithPassthroughLoseItsExtensions`, which fake the release.

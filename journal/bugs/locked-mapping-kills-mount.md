# A job's `mlock` gets the mount killed

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** A job mapped 1 GiB and called `mlock`. The mount's cgroup was charged with 552 MiB of its 576, and could not evict them. Another
job's next write got the mount killed.

**Cause.** `FUSE_NOTIFY_STORE` allocates the prefilled pages in the mount's cgroup.

**Fix.** Each scan first finds the mount's innermost cgroup with a memory limit, and prefills nothing unless the reader is in it too. The
kernel then allocates the pages on the job's threads, and charges the job. No call fails.

**Rejected.** Stopping the prefill for a caller in `mlock`, or once `memory.stat` shows unevictable pages, would miss a job that locks pages after
its scan.

**Cost.** A mount with a memory limit of its own scans at the speed of `mount.prefill_thread_count = 0`. A limit above the root of the mount's
cgroup namespace is invisible to it.

**Tests.** `test_locked_mapping_is_not_charged_to_the_memory_limit_of_the_mount`, which needs a guest: `make test-kernels`. `MemoryCgroupTest`.

# A job's `mlock` gets the mount killed

**Open.** Found by a model that tested release 0.3.0 without having written it.

**Symptom.** A job mapped 1 GiB and called `mlock`. The mount's cgroup was charged with 552 MiB of its 576, and could not evict them. Another
job's next write got the mount killed.

**Cause.** `FUSE_NOTIFY_STORE` allocates the prefilled pages in the mount's cgroup.

**Not tried.** Stopping the prefill for a caller in `mlock` would miss a job that locks pages after its scan. Only
`mount.prefill_thread_count = 0` covers that.

**Test.** `test_locked_mapping_has_few_pages_that_the_mount_allocated`, an expected failure.

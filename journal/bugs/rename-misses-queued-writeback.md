# A rename missed stores whose writeback had begun

A known limit of 0.3.0.

**Symptom.** Before Linux 6.16, a rename over a file could publish its source without completed stores to a mapping.

**Cause.** Such a kernel marks a page clean once it has queued the writeback, so the rename's invalidation did not wait for it.

**Fix.** The rename waits inside the mount for the writeback that is queued (`KernelCache::wait_for_writebacks`). That needs one later request. The
barrier helper's could wait for a directory that the rename has locked, so it is the reply to a `FUSE_NOTIFY_RETRIEVE`, which takes no lock.

**Test.** `test_read_and_unlock_include_stores_whose_writeback_has_begun[rename]`, in a guest: `make test-kernels`.

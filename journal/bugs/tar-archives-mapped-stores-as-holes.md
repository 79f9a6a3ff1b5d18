# `tar --sparse` archived mapped data as zeros

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** A file was sized with `posix_fallocate` and filled through a shared mapping. Until its first writeback `st_blocks` was 0, so GNU
tar read nothing, archived one hole and exited with 0.

**Cause.** `st_blocks` counted only what the overlay had. `lseek` already counted the cached pages of a file with an `O_RDWR` handle.

**Fix.** While a file has such a handle, `st_blocks` also counts each MiB that a mapping may have dirtied, up to the size. The first such
page invalidates the kernel's attributes.

**Cost.** `du` may count too much for a sparse file until its last `O_RDWR` handle is released.

**Test.** `test_sparse_archive_has_the_stores_that_are_not_written_back`.

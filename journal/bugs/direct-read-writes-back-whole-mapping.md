# A direct read wrote back every dirty page of its file

**Found by** a model that tested the page cache fixes without having written them. No release had it.

**Symptom.** Ten passes over a mapping of 64 MiB, with a `pread` of a clean header after each, uploaded 640 MiB. In a store outage that read
blocked. With etcd paused, it took 2 s.

**Cause.** Each such read used the [helper's mapping](mapping-store-is-missed.md), and `fuse_vma_close` writes back the whole file at any
`munmap`. The helper's path also made the mount refresh the attributes of the root and the file. The tester noted that the `munmap` waits under
the helper's mmap lock, which after a crash of the mount could block the code that must refuse that writeback.

**Fix.**

- A direct read first copies the cached pages of its range with `FUSE_NOTIFY_RETRIEVE`, which changes nothing. It uses the helper only if they
  differ from the file. Returning those pages instead could expose a revoked writer's stores.
- The helper maps files in a child with its own address space.
- Its requests for the attributes of the root and of open files are answered from memory.

**Cost.** One round trip for each run of cached pages, and one for each page that is not cached. A read that races with stores to its own range
still writes back the whole file.

**Test.** `test_direct_read_of_a_clean_page_writes_back_no_other_page`.

# An exit committed part of another thread's `sendfile`

**Found by** a model that [reviewed the losses called unfixable](../unfixable-losses.md). It was a stated limit of 0.3.0.

**Symptom.** A process exited while a thread was copying over a synced file, and the prefix became the head.

**Cause.** The [detection of ended writes](../mappings-and-exits.md#a-write-that-an-exit-ends) did not know the length of this call.

**Fix.** The length is the smaller of the count and the rest of the source, whose offset and cached size `/proc` shows. A target with `O_DSYNC` is left
out, because the kernel syncs each of its requests. So is a source of at most one page, which may be a file of sysfs with fewer bytes than its size.

**Cost.** Up to four more reads of `/proc` for each call. If the source shrinks during the call, and that thread ends without a close or an `fsync`, it
counts as killed.

**Limit.** An exit between two calls of one copy still commits a prefix, as between two calls of `write`.

**Tests.** The `sendfile` cases of `test_exit_during_a_write_of_another_thread_leaves_a_draft` and `test_exit_after_a_write_of_another_thread_commits`.

# An exit during an append to a large file committed half an edit

**Found by** a model that tested [a neighbouring fix](synchronous-append-is-taken-for-torn.md).

**Symptom.** A job overwrote 4 bytes of a synced file of 256 MiB, set `O_APPEND` by `fcntl`, and exited while a thread appended 192 MiB. The head had the
overwrite and 9 to 14 MiB of the append. `RWF_APPEND` did the same.

**Cause.** The call's range was computed from its unused position, so it seemed to end before its first request.

**Failed attempt.** The range of every such append started at its first request. A model that tested it made other threads hold the mmap lock, so that the first read of
a `writev`'s buffers timed out. A later request was then taken for the first, and a complete append and the edit before it were discarded after an exit with
status 0, in 4 of 4 runs. That hits a correct job, so it was undone. By reading, an append whose unused offset lies beyond the file's end still has that risk.

**Fix.** The range starts at the first request, but only if that request cannot continue a call whose inspection failed. The kernel runs no other write between the
requests of an append, so the file keeps the end of the last request with an unknown call. `RWF_APPEND` is read from the call's arguments, with its length.

An append that starts at such an end is judged by its unused offset, as before. That needs a read of `/proc` that has timed out, or a `writev` of 96 buffers or more
directly after a small write. It is the general limit of a call whose length is [unknown](../unfixable-losses.md#an-exit-ends-another-threads-write).

**Tests.** `test_exit_during_an_append_far_beyond_its_offset_keeps_the_synced_file`, and `TornAppendTest`, whose last case is that of the failed attempt.

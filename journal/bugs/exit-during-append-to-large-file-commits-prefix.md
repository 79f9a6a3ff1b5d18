# An exit during an append to a large file committed half an edit

**Found by** a model that tested [a neighbouring fix](synchronous-append-is-taken-for-torn.md).

**Symptom.** A job overwrote 4 bytes of a synced file of 256 MiB, set `O_APPEND` by `fcntl`, and exited while a thread appended 192 MiB. The head had the
overwrite and 9 to 14 MiB of the append. `RWF_APPEND` did the same.

**Cause.** The call's range was computed from its unused position, so it seemed to end before its first request.

**Fix.** The range of a request with `O_APPEND`, or of a call with `RWF_APPEND`, starts at the first request.

**Cost.** By reading: if `/proc` cannot be read in time for the first request of such a call, its end is overestimated, so that an `O_DSYNC` append gives `EIO`.
`RWF_APPEND` is not decoded for the i386 ABI.

**Test.** `test_exit_during_an_append_far_beyond_its_offset_keeps_the_synced_file`.

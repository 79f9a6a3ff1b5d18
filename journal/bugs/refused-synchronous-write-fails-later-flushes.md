# A write that gave `EFBIG` failed every later flush

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** After one `pwrite` at 1 PiB on an `O_RDWR | O_DSYNC` handle, each `fsync` and `close` of the file gave `EIO`.

**Cause.** A failed cached write makes the kernel read its pages again, which loses their stores. The mount asked whether those pages
could be dirty after it had recorded them as cached, so the answer was always yes.

**Fix.** It asks before the write, and no page past the end of the file counts.

**Cost.** None.

**Test.** `test_write_past_the_maximum_size_fails_no_flush`.

# An append overwrote the row of a killed `O_DSYNC` writer

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** An `O_APPEND | O_DSYNC` write was killed, or gave `EIO` in an outage. Its row was committed later, and the next plain append overwrote it.

**Cause.** A passthrough write raises the outer inode's size only if its FSYNC succeeds. A direct append uses that size with no request.

**Fix.** The node records each extending passthrough write until its FSYNC has succeeded. A killed caller may send no FSYNC, so the next write that finds the record marks the
kernel's size as unknown, and appends then go to the file's own size. `/proc` supplies `RWF_APPEND` and `RWF_NOAPPEND`, which no request carries. A failed FSYNC also
has the helper refresh the outer size.

**Rejected.** Raising the outer size during the WRITE locks an outer page, whose read can wait for the backing page that the write holds.

**Open.** Release 0.5.0 keeps no such record, so a failure before the handover from it stays unknown. A `stat` of the file corrects the size. Marking every inherited file
would cost each its cached pages. `test_append_after_an_upgrade_keeps_the_row_of_a_writer_that_was_killed_before_it` is an expected failure.

**Cost.** From such a failure or a discard until the file's last close, each write that does not start at the end reads its system call from `/proc`.

**Test.** `test_write_after_a_killed_synchronous_append_keeps_its_row`.

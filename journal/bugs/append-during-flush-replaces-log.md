# A row that was appended during a flush replaced the log

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With `conflict=append`, a logger wrote a row while `echo header > log` was closing. Its later `fsync`
replaced the head, and dropped rows that another host had synced in between.

**Cause.** Whether the file has an unsynced write without `O_APPEND` was copied to the kernel inode only when a change
began, so it stayed true after the header's commit.

**Fix.** The end of each flush updates it. A commit that reads it just before then gives `ESTALE` and can be repeated,
since [an overwrite no longer replaces the head](overwrite-drops-appended-rows.md).

**Test.** `test_row_that_is_appended_during_a_rewrite_goes_to_the_end_of_the_head`.

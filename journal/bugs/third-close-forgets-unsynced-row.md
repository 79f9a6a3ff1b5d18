# A third unsynced close hides the first

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `commit=fsync`, a shell appended a row and edited a byte twice, with no sync. A command overwrote that
byte, and its `fsync` succeeded without the row.

**Cause.** A save that overwrites all discarded changes gets no error. `DiscardTable` merged two different discards by clearing
their size, and a third took that for an entry with nothing to protect. A second closer also ended the watch of the first, so a
command that failed between the shell's append and the `fsync` hid the row too.

**Fix.** A merge keeps the largest size and the union of the changed ranges. Each closer that still runs stays watched. A save
that overwrites two different edits therefore no longer gets a false `EIO`.

**Cost.** Past 64 ranges, only a save of the whole file is exempt from the error.

**Test.** `test_fsync_after_three_unsynced_closes_includes_the_first_or_fails`,
`test_later_unsynced_closes_do_not_hide_the_row_of_a_shell` and `test_save_that_overwrites_several_unsynced_edits_gets_no_error`.

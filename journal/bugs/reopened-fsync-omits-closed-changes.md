# The fsync of a reopened file omitted changes that had been closed

## Found by

The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

## Symptom

With `commit=fsync`, a process overwrote a block and closed the file. It reopened it, wrote a header and called `fsync`.
The synced head had the new header over the old block.

## Cause

Any write after an unsynced close counted as a repeated save.

## Fix

As after a killed writer, only a process that started after the close, or a truncation to 0, is exempt from the one
`EIO`.

## Cost

A process that catches an exception and repeats its edit in place gets one `EIO`. Its next `fsync` commits.

## What remains

Two commands in a row, of which only the second syncs, make the same calls as an interrupted job and its restart. That
`fsync` commits only the second one's writes.

## Test

`test_fsync_of_a_reopened_file_reports_the_changes_that_were_closed` in
`tests/integration/semantics/test_draft_publication.py`.

What remains has the expected failure `test_fsync_of_a_second_command_includes_the_edit_of_the_first_or_fails`.

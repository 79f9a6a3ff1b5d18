# The rename of a directory missed a file that had another name

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

A killed writer's file had a hard link in a backup directory, or another host had moved it. The rename of the directory
above it succeeded without the writes.

## Cause

The first fix stored one directory with each discard, that of the name which was last looked up. That was a wrong guess:
a file has no single directory.

## Fix

If any discard or unsynced write is pending, the rename lists the entries below the directory, and checks those files.

## What remains

The listing ends after 16,384 entries, because the kernel's locks are held. The other files of a larger tree are matched
by their stored directory.

## Test

`test_rename_of_a_directory_reports_a_file_that_was_written_by_another_name` in
`tests/integration/semantics/test_discard_errors.py`.

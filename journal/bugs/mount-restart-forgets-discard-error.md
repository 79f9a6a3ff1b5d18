# A restart of the mount forgot the error of a discard

## Found by

The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

## Symptom

A worker's changes became a draft, and the mount was restarted. The parent's `fsync` then succeeded without them.

## Cause

`DiscardTable` was only in memory.

## Fix

`DiscardLog` appends each change of the table to `discards.jsonl` in `mount.data_directory`, before the discard, and the
next process reads it. Start times count only within one boot, so each entry has the boot ID.

A crash also loses the changes that were uncommitted, and a job that exits afterwards sees no error. So the log also has
each file from its first change until it is clean, and the next process treats those as discarded.

The log is not synced. A crash of the machine also ends the jobs that could publish the file. After
one, the log can lack its last lines, so a file that was committed just before can give one `EIO`.

A second model found that the files which were dirty in a handover from 0.3.0 were not in the log. The new process adds
them as it loads the state.

## Cost

Two appends to a local file for each commit. After a crash, a process that reopens a file which had uncommitted changes
gets one `EIO` from its `fsync`, unless it truncates the file to 0.

## What remains

A mount that starts with another data directory, or whose disk refused the append, knows no entry. Past 65,536 entries
the oldest is dropped. The mount logs the last two.

## Test

`test_discard_error_survives_a_restart_of_the_mount`, `test_writes_that_a_crash_of_the_mount_lost_fail_the_next_rename`
in `tests/integration/semantics/test_discard_errors.py`.

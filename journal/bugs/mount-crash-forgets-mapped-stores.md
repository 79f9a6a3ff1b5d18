# A crash of the mount forgot stores to a mapping

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

A job stored to a shared mapping, and the mount was killed before the writeback. After the restart, `sync` and `mv`
succeeded with the old bytes.

## Cause

The discard log had a file only from its first write or writeback, and the mount does not see a store.

## Fix

The log also has a file from the first page fault on an `O_RDWR` handle until that handle is released.

## Cost

A file that is mapped so when the mount ends gives one `EIO` afterwards, also if every store was synced, unless
[the helper finds its pages clean](crash-fails-clean-mappable-file.md).

## Test

`test_stores_that_a_crash_of_the_mount_lost_fail_the_next_fsync` in
`tests/integration/semantics/test_discard_errors.py`.

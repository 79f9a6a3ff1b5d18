# A parent's fsync confirmed half a save after a worker's failed close

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

A parent held a checkpoint open while workers wrote it. One worker's close failed, and the parent's `fsync` marked a
head without those writes as synced.

## Cause

After a failed close the discard revoked only the handles that had changes, and left no record.

## Fix

Each discard revokes every writable handle and leaves an entry; see [the account of discard
errors](failed-exit-commit-is-never-reported.md).

## Test

`test_failed_close_of_a_worker_fails_the_fsync_of_its_parent` in `tests/integration/semantics/test_discard_errors.py`.

# An unchecked close used up the error of a discard

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

After a worker was killed, its parent wrote a header with `ndarray.tofile`. Its `fsync` succeeded, with the new header
over the old blocks.

## Cause

`tofile` closes a duplicate and ignores the result, and any close by a running process removed the entry of the discard.

## Fix

A close keeps the entry; see [the account of discard errors](failed-exit-commit-is-never-reported.md). Further closes of
the same handle fail too until an `fsync` has, because the last close would otherwise commit the same mixture. Closes of
a new handle succeed, so a program that never syncs can retry.

## Test

`test_unchecked_close_of_a_duplicate_does_not_use_up_the_error` in `tests/integration/semantics/test_discard_errors.py`.

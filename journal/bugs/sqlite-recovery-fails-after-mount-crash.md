# SQLite's recovery failed once after a crash of the mount

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

After the mount was killed in a transaction, the first new connection gave `disk I/O error`. Release 0.3.0 did not have
this bug.

## Cause

The crash left a discard for the journal. A restarted job is exempt only once it has written the file, and SQLite syncs
a hot journal without writing it.

## Fix

After a crash or a failed close, a file whose name ends in `-journal` or `-wal` counts as written.

## Test

`test_sqlite_recovers_after_a_crash_of_the_mount` in `tests/integration/semantics/test_discard_errors.py`.

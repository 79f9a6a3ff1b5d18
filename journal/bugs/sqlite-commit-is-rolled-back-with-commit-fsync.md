# SQLite rolled back a committed transaction with commit=fsync

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

With `commit=fsync`, `journal_mode=TRUNCATE` and `synchronous=NORMAL`, a new connection did not find a committed row. No
call failed.

## Cause

SQLite syncs its journal, and commits by truncating it with no further `fsync`. That truncation became a draft, so the
journal's head was still hot.

## Fix

A file whose name ends in `-journal` or `-wal` has `commit=close` in place of `commit=fsync`. Those names already had
their own rule for a killed writer. The database keeps the directory's policy.

## Cost

Any other file with such a name is published by its close too.

## Test

`test_sqlite_keeps_a_transaction_whose_journal_it_does_not_sync` in
`tests/integration/semantics/test_draft_publication.py`.

# A rename after a restart of the mount installed an empty file

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

With `commit=fsync`, a job wrote and closed a new file, and the mount was restarted. A rename or `fsync` succeeded, and
the file had 0 bytes.

## Cause

Only the mount's memory knew of the close and its draft.

## Fix

The entry and the draft's sequence [survive the restart](mount-restart-forgets-discard-error.md), so the call publishes
the draft. Without the local log, the key of [the account of unsynced writes](remote-rename-publishes-empty-file.md)
gives `EIO`.

## Test

`test_draft_is_published_after_a_restart_of_the_mount` in `tests/integration/semantics/test_draft_publication.py`.

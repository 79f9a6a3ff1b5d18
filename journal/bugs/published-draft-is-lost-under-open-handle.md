# A published draft read as empty on its own host

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

With `commit=fsync`, an `fsync` or a rename published a closed new file while the host had it open. The host read 0
bytes, and its next append replaced the published ones.

## Cause

The publication is a commit outside the open file, which stayed on the empty base. It also ignored the key of a lock
that the host had lost.

## Fix

`ClosedFilePublisher` moves the open file to the new head, and keeps an open that is under way from getting the old one.
If the file was written meanwhile, its commits give `ESTALE`. The commit is conditional on the key of a lock that the
host holds.

## Rejected option

To move the file as a lock call does. That needs a barrier, which waits for the inode lock that the `fsync` or rename
holds.

## Test

`test_open_handles_follow_a_published_draft` in `tests/integration/semantics/test_draft_publication.py`.

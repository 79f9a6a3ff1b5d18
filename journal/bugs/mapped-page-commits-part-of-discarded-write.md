# A dirty page committed a fragment of a discarded write

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

One process stored to a mapped page that held the end of another's write, whose close then failed. The first one's
`msync` committed 3,000 bytes of that write, and not the rest.

## Cause

A store that is still in the page cache is unknown to the mount, so its handle was not revoked. The invalidation after
the discard wrote the whole page back through it.

## Fix

Each discard revokes every writable handle, so that writeback is dropped and `msync` gives `EIO`; see [the account of
discard errors](failed-exit-commit-is-never-reported.md). `WriterTable::list_affected_handles` is unchanged, because the
stop of a mount chooses its death policy from it.

## Test

`test_dirty_page_commits_no_part_of_a_discarded_write` in `tests/integration/semantics/test_discard_errors.py`.

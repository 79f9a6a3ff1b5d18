# Publishing a draft reverted the mtime

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

With `commit=fsync`, `rsync -a` lost its mtimes. It sets them between the close and the rename.

## Cause

The publication committed the mtime of the last write.

## Fix

The entry also has the mtime that etcd had at the close. If etcd has another at the publication, that one stays.

## Test

`test_publication_keeps_an_mtime_that_was_set_after_the_close` in
`tests/integration/semantics/test_draft_publication.py`.

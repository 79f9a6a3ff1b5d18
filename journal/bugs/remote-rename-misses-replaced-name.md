# A rename checked the name's previous file

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

With `commit=fsync`, a host had an old `tmp` open while another host replaced it by a new, unsynced one. Its rename of
`tmp` installed an empty file.

## Cause

An open file keeps its name on its host. The check used that file, and the rename moved the one that had the name in
etcd.

## Fix

If the source is open, the check reads the name from etcd.

## Cost

One more read for the rename of an open file.

## Test

`test_error_for_a_first_save_lasts_on_another_host` in `tests/integration/semantics/test_draft_publication.py`.

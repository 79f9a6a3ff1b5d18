# A published draft was listed again after compaction

## Found by

The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

## Symptom

With `commit=fsync`, `sparsefs drafts` listed the draft of a renamed file once maintenance had compacted its head.

## Cause

A draft counted as published while a head had the same tree, and compaction replaces that tree.

## Fix

The commit that publishes a first save deletes its draft from the history. A draft that `sparsefs restore` has committed
stays there with its author, and from format version 4 that commit records the draft's sequence.

## Test

`test_published_draft_leaves_the_history` in `tests/integration/semantics/test_draft_publication.py`, and
`test_restored_draft_stays_published_after_compaction` in `tests/integration/maintenance/test_compaction.py`.

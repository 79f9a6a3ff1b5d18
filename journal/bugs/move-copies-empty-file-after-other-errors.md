# shutil.move copied an empty file after two other errors of its rename

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

With `commit=fsync`, the rename timed out in its wait for the draft, or found abandoned changes. `shutil.move` then
copied the empty file and removed the source.

## Cause

[The first fix](move-copies-empty-file-after-refused-rename.md) remembered only the error of a discard.

## Fix

`ClosedFilePublisher::record_result` receives the result of those checks too.

## Test

`test_move_does_not_copy_a_first_save_that_is_not_published` in `tests/integration/semantics/test_draft_publication.py`.

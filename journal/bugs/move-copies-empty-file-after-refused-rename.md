# shutil.move copied an empty file whose rename had been refused

## Found by

A model that tested release 0.3.0 without having written it suspected it. The model that fixed the discard errors
reproduced it.

## Symptom

After a failed close, `shutil.move(tmp, model)` returned normally, and `model` had 0 bytes.

## Cause

`shutil.move` answers any error of the rename by copying the source and removing it. The copy reads the last commit,
which for a new file is empty.

## Fix

After a rename or link has failed for an empty file's missing writes, the same thread's next read-only open of that file
gives `EIO`, unless it has begun another rename or link. Such an open could only read 0 bytes.

## What remains

A source that had bytes before the failed save is copied with those bytes. To refuse that open too would fail a job that
loads its last checkpoint after a failed rotation. A handover between the two calls forgets the refusal.

## Test

`test_move_does_not_copy_an_empty_file_whose_rename_was_refused` in
`tests/integration/semantics/test_discard_errors.py`.

What remains has the expected failure `test_move_does_not_copy_old_bytes_after_a_refused_rename`.

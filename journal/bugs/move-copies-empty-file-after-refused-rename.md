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

A source that had bytes was still copied with those. To refuse that open too would fail a job that loads its last checkpoint after a
failed rotation. So the copy's second open fails: that of the rename's target, or of the same name in another directory, for writing, while the
thread has the refused revision open.

If the target is a symlink, the copy opens another name, and it overwrote that file with the old bytes. The lookup of the symlink now fails under the same
conditions, which needs no resolution of its path, and also covers a symlink to another filesystem: `test_move_over_a_symlink_does_not_copy_old_bytes`.

## What remains

A handover between those calls forgets the refusal, and the mount does not see a copy to another filesystem.

## Test

`test_move_does_not_copy_an_empty_file_whose_rename_was_refused`, `test_move_does_not_copy_old_bytes_after_a_refused_rename`,
`test_job_loads_and_saves_again_after_a_refused_rename`.

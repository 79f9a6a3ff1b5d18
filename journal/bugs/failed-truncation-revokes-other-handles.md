# A failed truncate by path revoked the file's other handles

## Found by

The model that fixed the discard errors, by an existing test.

## Symptom

After `truncate` had failed in an outage, another descriptor of the file gave `EIO`. Release 0.3.0 did not have this
bug.

## Cause

The truncation is discarded like the changes of a failed close, and each discard had come to revoke every writable
handle.

## Fix

If that truncation is the only change, no call has acknowledged any, so its discard revokes no other handle and leaves
no error.

## Test

`test_failed_truncate_by_path_leaves_one_size_for_appends` in `tests/integration/semantics/test_mixed_operations.py`.

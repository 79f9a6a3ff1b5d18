# Each rename of a directory slowed with the cluster's unsynced files

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

With 1,500 unsynced files in as many directories, the rename of an unrelated directory on another host took 1.6 s in
place of 17 ms, on a loaded machine. Release 0.3.0 did not have this bug.

## Cause

The first fix of [remote renames](remote-rename-publishes-empty-file.md) read every `unsynced/` key, and then the
ancestors of each, one at a time.

## Fix

The rename [lists its own subtree](directory-rename-misses-linked-file.md), and reads the keys of those files in
batches. Only a tree of more than 16,384 entries still reads all keys.

## Test

`test_rename_of_a_directory_reads_no_unrelated_directory` in `tests/integration/semantics/test_draft_publication.py`.

# A renamed directory had an empty file if a worker had inherited it

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

With `commit=fsync`, a job wrote and closed `step.tmp/model` while a data loader's worker had inherited the descriptor.
The rename of `step.tmp` succeeded, and the file stayed empty.

## Cause

The rename waited a second for a RELEASE that the worker prevented, and went on.

## Fix

The file counts as closed, so its changes become a draft that the rename publishes; see [the account of idle
inheritors](inherited-descriptor-publishes-interrupted-save.md).

## Rejected option

To flush the file, as its own rename does. The rename of a directory does not hold the file's inode lock, so that cut
could tear a write.

## Test

`test_idle_inheritor_does_not_hide_a_closed_new_file` in `tests/integration/semantics/test_draft_publication.py`.

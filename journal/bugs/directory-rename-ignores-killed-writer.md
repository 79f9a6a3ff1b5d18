# The rename of a directory ignored a killed writer below it

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

With `commit=fsync`, a worker was killed while it wrote `step.tmp/shard`. The rename of `step.tmp` succeeded, and the
shard had 0 bytes. A second model reproduced it with the default policy, where the shard kept its old bytes.

## Cause

Only the entry of an unsynced close had a directory, and the rename looked at no other.

## Fix

Every entry has its directory. The rename first settles the failed changes of open files below it, and gives one `EIO`
for all entries. That
directory turned out [not to be enough](directory-rename-misses-linked-file.md).

## Cost

While this host has any pending entry, the rename lists the entries below the directory.

## Test

`test_rename_of_a_directory_reports_a_killed_writer` in `tests/integration/semantics/test_discard_errors.py`.

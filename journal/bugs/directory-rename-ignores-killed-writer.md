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
for all entries. An entry that a mount of 0.3.0 has handed over has no directory, and only calls on the file itself
report it.

## Cost

The rename reads each directory that has a pending entry on this host, and its ancestors, once.

## Test

`test_rename_of_a_directory_reports_a_killed_writer` in `tests/integration/semantics/test_discard_errors.py`.

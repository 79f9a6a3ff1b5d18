# A rename on another host missed an edit through a mapping

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

With `commit=fsync`, a job edited a file with `numpy.memmap` and exited without `msync`. A rename on another host
succeeded with the old bytes.

## Cause

Only the close of a process that had called `write` stored the `unsynced/` key.

## Fix

The close of an opener with pending stores does too. So does the first writeback after every opener has closed a
descriptor, which `munmap` and an exit wait for.

## Cost

The `msync` of such a mapping has one more transaction, and a rename on another host during it can give `EIO` once.

## What remains

That writeback [waits for etcd](slow-etcd-drops-unsynced-key.md) for 1 s, and then goes on without the key and logs that. To fail it
would lose the stores.

## Test

`test_another_host_gets_one_error_for_an_unsynced_mapping` in `tests/integration/semantics/test_draft_publication.py`.

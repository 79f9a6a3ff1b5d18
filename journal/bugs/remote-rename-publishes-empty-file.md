# A rename on another host published an empty file

## Found by

The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

## Symptom

With `commit=fsync`, one rank wrote and closed a new file. A rename, link or `fsync` on another host succeeded with the
empty head, and could replace a checkpoint with it.

## Cause

Only the writer's host knew of the writes.

## Fix

From format version 4, a host stores the key `unsynced/ID/HOST` before its first write to an empty base, and at a close
that leaves changes to any base. Each commit deletes the file's keys. A rename, link or `fsync` that has no local
changes to commit gives `EIO` while a key names the head, and so does the rename of a directory above it.

For an empty head that error lasts, because the writer's host can still publish the file. For any other it is given
once, as on the writer's host.

## Rejected options

- To look for a draft in the history. It is saved after `close` has returned, and can be lost.
- To publish that draft from the other host, which cannot tell whether the writer finished.
- To commit a new file at its close. An exception would then publish half of a first save.

## Cost

With `commit=fsync`: one etcd transaction for each new file and for each unsynced close, which therefore
wait in an etcd outage, and one read for each rename, link and `fsync` of a clean file. With any policy, the rename of a directory
[reads the keys below it](directory-rename-reads-all-unsynced-keys.md).

## Test

`test_another_host_cannot_publish_a_new_file_without_its_writes`,
`test_another_host_gets_one_error_for_an_unsynced_overwrite`, `test_another_host_can_end_the_error_for_a_new_file` in
`tests/integration/semantics/test_draft_publication.py`.

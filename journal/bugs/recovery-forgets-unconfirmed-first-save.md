# A recovery forgets that a first save is unconfirmed

**Found by** a language model that tested the system without having written it, by reading which keys depend on their own etcd revision.

**Symptom.** With `commit=fsync`, a file has had a first save and no `fsync`. After a recovery, with no other fault and no race:

- If the file was then filled in place and closed, its reads gave `EIO` before the recovery. They now succeed on every host with the layout, such as a header and zeros.
- A second `cp` over it, which would have been published, becomes a draft. `cp` succeeds, and every host reads the first save with no error.

A restart of etcd with its disks has neither effect.

**Cause.** The key `unsynced/ID/` has no `base_sequence`, and `decode_unsynced_write` takes its `mod_revision` instead. A restore creates the key anew. `get_portable_value` writes the implicit
sequence into heads and history entries, but not into this key. So it no longer equals the head's sequence, and `is_first_save` and `is_edit_of_first_save` ignore it. A rollback copies keys in the same way.

**Status.** Open. To avoid it, sync each save.

**Tests.** `test_first_save_that_lacks_a_closed_edit_gives_eio_after_a_recovery` and `test_repeated_first_save_is_published_after_a_recovery` in `test_files_across_recovery.py`.

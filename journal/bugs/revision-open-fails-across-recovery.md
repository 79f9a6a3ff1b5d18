# The open of a revision gives `EIO` across a recovery

**Found by** a language model that tested the system without having written it, in a record of a `watch` client beside recoveries.

**Symptom.** The open of `.sparsefs/revisions/NAME/SEQUENCE`, which is `commit.revision_path` in Python, gives `EIO` as a recovery ends, long before `mount.io_timeout`. The revision is retained, and a
second open works. The mount logs "sequence N is from before a metadata restore". Readers of ordinary files beside the same recoveries get no error.

**Cause.** `BasePinTable::pin_history` creates its pin, and then reads the inode at the pin's sequence. After a restore between the two, that read gives `kConflict`. Unlike `pin_head`, it has no
`retry_while_compacted`. `diff` and `restore` call it too.

**Status.** Open. Nothing is lost: repeat the open.

**Test.** `test_open_of_a_revision_waits_for_a_recovery` in `test_files_across_recovery.py`.

# After a recovery, collection deleted the data of an open file

**Found by** a language model that tested release 0.5.0.

**Symptom.** A job was reading a file that had been removed or compacted. After a recovery and one collection, its reads gave `EIO`.

**Cause.** A restore deletes every pin, and a host could renew only the pin of a revision that the history still had.

**Fix.** Until the first collection after a restore, a host may pin such a revision again. The pin only retains chunks: commits on it still fail, because the host may have been fenced before the restore.
Maintenance postpones that collection by 15 s. `gc` and a full store do not wait.
The first version did not renew that pin after a second restore, which a language model found when it tested the fix.

**Cost.** Those 15 s, and one read of etcd for each collection.

**Test.** `test_removed_file_stays_readable_after_a_recovery`.

# A checkpoint turned a durable update into EIO

Found by a language model that tested release 0.5.0. A host that paused between etcd's reply and the confirmation got `EIO` once a checkpoint had replaced its record. A collection of a busy
filesystem failed in the same way, because it asked for its record only after its scan.

**Cause.** The only proof of a confirmation was the record's ID in the log.

**Fix.** etcd can prove it too. `sparsefs-log-confirmed` is written only to an etcd that has the log's last record, so one read that shows a later value there, and the record at its own
revision, shows that the log has it. That covers every kind of update, where a second look at request slots and commit keys would have needed code for each.
A collection now confirms its record and reads the log before its scan.

**Remaining.** The outcome is still reported as unknown if etcd has compacted that revision too (30 minutes by default), or was restored meanwhile.

**Tests.** `test_paused_host_succeeds_after_a_checkpoint_has_replaced_its_record`, `LogOverloadTest.EtcdProvesOnlyConfirmedRecordsOfItsOwnHistory`, `MetadataLogTest.CheckpointDuringTheScanOfACollectionDoesNotRepeatIt`.

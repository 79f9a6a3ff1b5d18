# A restore beside one outdated store node erased newer backups

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The only running node had missed a manual backup. The restore took its list, the other nodes copied that
list, and collection deleted the backup's data.

**Cause.** After 10 s, any number of offers counted as the store's whole list, so no import followed.

**Fix.** Unless every node has offered, an import stays pending, and the command warns. An offered placement map that is
older than the backup's is ignored. A node with an empty disk no longer counts toward the import's quorum.

**Failed attempts.** Refusing `--from-store` without a quorum failed an existing recovery test: the last node's record
can still name a node that was removed since. So the restore can take an older backup than the newest, with the warning,
and the newer one can be restored afterwards.

**Cost.** With a node down, no older garbage is collected until a majority has reported.

**Test.** The first two tests of `tests/integration/maintenance/test_restore_safety.py`.

# Removed store nodes completed the list of backups

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** After a loss of etcd, removed nodes started before the serving ones. The restore gave no warning, and every backup
since their stop was erased.

**Cause.** The catalog compared the number of records with that of the serving nodes, whoever had sent them.

**Fix.** Only records of serving nodes count, in a restore and in an import. The import also reads the placement map after the
records, because a node may just have put a newer one back.

**Test.** `test_removed_store_nodes_do_not_complete_the_list_of_backups` in
`tests/integration/maintenance/test_restore_safety.py`.

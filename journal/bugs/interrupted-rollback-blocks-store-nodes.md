# After a power loss in a rollback, nothing could start

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Store nodes refused to start during an unfinished restore, which needs them to read its backup.

**Cause.** A node served with its saved map only beside an empty etcd.

**Fix.** It also does so while the generation is restoring.

**Test.** `test_store_nodes_start_during_an_unfinished_restore` in
`tests/integration/maintenance/test_restore_safety.py`.

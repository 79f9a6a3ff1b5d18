# The restore of an old backup file erased every backup

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** With etcd lost and the store down, a file of format 2 was restored. The store's list lost all backups, and collection
deleted their data.

**Cause.** The restore asked for an import only from format 3 on, and in an empty etcd the format is that of the backup.

**Fix.** Every restore that has not read the whole list asks for an import.

**Cost.** Store nodes of 0.2.0 report no list, so after such a restore backups and the collection of older data wait for their
upgrade.

**Test.** `test_restore_of_an_old_format_keeps_newer_backups` in `tests/integration/maintenance/test_stored_clusters.py`.

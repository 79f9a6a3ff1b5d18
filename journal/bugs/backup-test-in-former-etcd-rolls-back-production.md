# The test of a backup in a former etcd rolled production back

**Found by** a language model that tested release 0.5.0.

**Symptom.** A backup file was restored with `--overwrite` into an etcd that once had the log. It took production's log, and the advised recovery kept the backup's state.

**Cause.** The key `sparsefs-log-confirmed` counted as proof that an etcd serves the store, and stays after the log has gone elsewhere.

**Fix.** The rollback to a file is refused if the log has another generation and a higher sequence than this etcd. The seal of an interrupted restore changes only the generation, so that restore can be repeated.

**Cost.** An etcd from a disk that precedes a restore needs a recovery before such a rollback.

**Test.** `test_backup_file_in_a_former_etcd_leaves_the_cluster_alone`.

# A cluster that was recovered from a copied etcd disk collected the bucket

**Fixed in 0.5.0.** With [the metadata log](../recovery-from-log.md), an etcd that lacks a confirmed update neither commits nor collects, and a recovery brings the later commits back. The test is
`test_old_etcd_disk_neither_collects_nor_saves_and_recovery_brings_back_later_commits` in `tests/integration/maintenance/test_log_recovery.py`. It remains below format version 5.

The rest describes release 0.4.0.

**Found by.** A model that read release 0.3.0 suspected it, and another reproduced it.

**Symptom.** After `recover --new-cluster` on an old copy, `gc` deleted the original cluster's later commits.

**Cause.** The copy had the ID that `owner.json` names.

**Fix.** `--new-cluster` drops that ID, so collection and backups wait for `metadata claim-bucket`, as after a restore into a new etcd.

**Cost.** One more step after `--new-cluster` on S3.

**A copy that starts with no recovery** has the ID too, and a single member has no peer to tell it so. It deleted later commits and later backups.
So each sweep and each change of the backup list increments a counter in etcd, and then stores it under `owners/ETCD_ID/`. An etcd whose counter is
below the bucket's neither collects nor touches the backups, and never increments, so the refusal lasts. `claim-bucket` gives it a new ID, which
ends the original's ownership. That costs two LISTs, a PUT, a deletion and three etcd requests each time. A failed increment only warns, since a full bucket
must be swept; a [new backup requires it](stale-counter-accepts-old-disk.md).

**Left on S3.** A copy from after the last sweep and the last backup still collects the commits since. To see them it needs a write to the bucket
between each commit and its reply. Without one, compare a mount that uploads and commits on the original with one that uploads and crashes
before a reboot of the member: the bucket and the disk that starts are the same, and the second upload must be collected. That write would add a
PUT to the latency of each commit, and fail commits that etcd has accepted. It was not built.

**Left on store nodes.** They have no counter, and the same copy collects later commits and drops later backups from `recovery.json`. A model
found that while it made this fix. In a prototype, a node refused to start if etcd's revision was below that of its record. The nodes did refuse
(28 against 35), but a mount still started. After 40 `mkdir` calls etcd had passed the record, the nodes started, and `gc` deleted the 3.0 MiB
of the later commit and backup. A lasting refusal needs a counter on each node, which is a change of their protocol.

**Test.** `test_new_cluster_from_a_copied_disk_does_not_own_the_bucket`, `test_owner_counter_never_refuses_the_current_disk` and the `test_copied_disk_*` tests in
`tests/integration/maintenance/test_blocked_collection.py`. The last case of `test_copied_disk_of_a_single_member_collects_no_later_commit` and
`test_copied_disk_of_a_single_member_collects_no_later_backup_on_store_nodes` are expected failures.

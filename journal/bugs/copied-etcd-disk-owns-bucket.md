# A cluster that was recovered from a copied etcd disk collected the bucket

**Found by.** A model that read release 0.3.0 suspected it, and another reproduced it.

**Symptom.** After `recover --new-cluster` on an old copy, `gc` deleted the original cluster's later commits.

**Cause.** The copy had the ID that `owner.json` names.

**Fix.** `--new-cluster` drops that ID, so collection and backups wait for `metadata claim-bucket`, as after a restore into a new etcd.

**Cost.** One more step after `--new-cluster` on S3.

**Left.** A copy of a single member's disk that is started with no recovery cannot be told from the original (`test_copied_disk_of_a_single_member_collects_no_later_commit`, an expected failure).

**Options, from reading; none was built.** A chunk's key has only its upload ID, an etcd revision. Once the copy has passed that revision, the
original's chunk looks like the upload of a mount that crashed before its commit, which must be collected. Refusing to sweep beside an
upload ID above etcd's revision works only until then, and one upload through a restored test cluster would stop the owner's collection.
A token that each sweep renews in etcd and in `owner.json` would detect only a copy from before the last sweep. Dropping the ID at each start
of a single member would stop its collection and backups after every reboot. A complete fix needs an ID of the etcd process in each chunk's
key, which is a new format of the bucket.

**Test.** `test_new_cluster_from_a_copied_disk_does_not_own_the_bucket` in
`tests/integration/maintenance/test_blocked_collection.py`.

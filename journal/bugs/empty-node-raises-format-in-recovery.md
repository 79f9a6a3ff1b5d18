# A store node with an empty disk raised the format during a recovery

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** etcd was lost during an upgrade, and an upgraded store node with an empty disk started first. The store nodes of 0.3.0 then
refused to start, so `metadata restore --from-store` found no backup.

**Cause.** The first store node on an empty etcd gave it the newest format version, which no restore lowers.

**Fix.** It gives it version 3. The mount that creates the filesystem raises that, as in any upgrade.

**A regression.** Nodes recorded their mount points only from version 4, so before a new cluster's first mount a node started without its
bind-mounted disk. Release 0.3.0 ignores that field, so a node now writes it with any change of its entry, and again once the cluster has
version 4, because an update by 0.3.0 drops it.

**Test.** `FormatVersionTest.FirstMountOfANewClusterSeesTheNewestVersion`, and `test_node_does_not_start_without_its_bind_mounted_disk` in
`tests/integration/faults/test_store_disks.py`.

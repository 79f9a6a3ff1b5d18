# A store node with an empty disk raised the format during a recovery

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** etcd was lost during an upgrade, and an upgraded store node with an empty disk started first. The store nodes of 0.3.0 then
refused to start, so `metadata restore --from-store` found no backup.

**Cause.** The first store node on an empty etcd gave it the newest format version, which no restore lowers.

**Fix.** It gives it version 3. The mount that creates the filesystem raises that, as in any upgrade.

**Cost.** The store nodes of a new cluster record their mount points only after its first mount. That is the expected failure of
`test_node_does_not_start_without_its_bind_mounted_disk`.

**Test.** `FormatVersionTest.FirstMountOfANewClusterSeesTheNewestVersion`.

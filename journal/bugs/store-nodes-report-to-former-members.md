# Running store nodes offered their backups only to former etcd members

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** Every metadata machine had been replaced under another address, and later every etcd disk was lost. `metadata restore --from-store`
found no report until the store nodes were restarted.

**Cause.** A store node has a second etcd client for an etcd that has lost the filesystem. Only the first followed new voters.

**Fix.** Both follow them.

**Cost.** A second list of etcd's members every 5 s from each store node.

**Test.** `test_running_store_node_offers_its_backups_to_the_members_that_were_added` in `tests/integration/faults/test_etcd_membership.py`.
On a build without the fix it times out while it waits for the second client. With a pause of 30 s instead, the restore finds no report.

# `status` did not list outdated metadata nodes

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Every node but the three metadata nodes was upgraded, and `status` listed no outdated process.

**Cause.** Only hosts and store nodes announced their version.

**Fix.** A supervisor writes an empty key for its name and its format version once it serves. If the config file has
`meta_node.members`, `status` lists each voter without the current key.

**Not chosen, or left.** The format version does not wait for metadata nodes. A member that returns to an earlier
release keeps its key.

**Test.** `test_status_lists_a_member_that_has_not_announced_this_release` in
`tests/integration/faults/test_etcd_membership.py`.

**A node that went back to 0.3.0** kept its announcement. The key now ends with the start time of the etcd process, which `status` compares with that in the
member's metrics. A lease would have listed every member that is merely down. The test is `test_status_lists_a_member_that_returned_to_an_earlier_release`.

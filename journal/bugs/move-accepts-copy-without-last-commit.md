# The cluster moved to an interrupted copy of its S3 prefix

**Found by** a language model that tested release 0.5.0.

**Symptom.** The second pass of a copy ended early. The cluster moved there, the last save gave `EIO`, and the intact prefix was refused as outdated.

**Cause.** The check read two root nodes, as if they were the last objects of a copy. A copy goes by key, and keys are hashes.

**Fix.** A move lists the prefix and walks the tree of every head and history entry. The last commit alone would not do: it is often a small file that follows the checkpoint.
The record in etcd lists the endpoints that have passed with the same bucket and prefix, so that hosts with different endpoints do not list it at each start.
Not covered: a move back between two such endpoints, and revisions that only a snapshot or a backup retains.

**Cost.** One listing, 8 bytes of memory for each object, and one GET for each tree node, at the first start on a new prefix or endpoint. A prefix that has lost a chunk needs `metadata claim-bucket` to move.

**Test.** `test_copy_that_lacks_a_data_chunk_is_refused` and `test_known_endpoint_is_not_listed_again`.

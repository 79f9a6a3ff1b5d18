# The chunks of a failed rollback survived every collection

**Found by** a language model that tested release 0.5.0.

**Symptom.** A salvage filled the store and failed. Its copies took 40% of each node for good.

**Cause.** They had an upload ID just below the offset of the new generation. The cluster kept its old, far lower sequences, and a sweep deletes only lower IDs.

**Fix.** If etcd continues the log, the upload ID is the next sequence after the seal. No sweep can cover that yet, because each needs the log's confirmation.

**Test.** `test_collection_deletes_the_chunks_of_a_failed_rollback`.

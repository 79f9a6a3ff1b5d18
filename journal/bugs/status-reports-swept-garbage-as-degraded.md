# `status` reported half-swept garbage as degraded

**Found by.** The documents of release 0.3.0 admitted it, and a model reproduced it.

**Symptom.** One node missed a sweep, the others restarted, and `status` failed for chunks that nothing retained.

**Cause.** Only tombstones told garbage from a loss, and they are in memory.

**Fix.** `status` compares degraded chunks with the roots, by the rule of a sweep. The mark starts with the newest revisions and ends at the
first degraded chunk that is retained. Any error counts as degradation.

**Cost.** While chunks are degraded, `status` reads all roots and some trees; if all those chunks are garbage, every tree.

**Test.** `test_status_ignores_garbage_that_a_restarted_node_has_swept` in
`tests/integration/maintenance/test_blocked_collection.py`.

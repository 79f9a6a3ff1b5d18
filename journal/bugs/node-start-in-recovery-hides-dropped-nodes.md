# A store node that started during a recovery kept it from restoring other nodes

**Found by.** A model that read [a related fix](late-mount-point-hides-dropped-nodes.md) suspected it, and another reproduced it.

**Symptom.** `recover --new-cluster` went back to a placement map without the newest node. If another node first started with a new address, or
a new node joined, the later map was not put back. Fragments on the dropped nodes were then out of reach, or under another placement.

**Cause.** A node put back its copy only if that had a higher version and began with the same members. A new address raised the recovered map's
version, and a new node took the index of a dropped one.

**Fix.** A copy also counts as later if it has more members or more activations, and it is put back under a version above both. A node that
started meanwhile registers again after the import, since that copy has its old address. A new name waits until every listed node has reported, or the import has ended.

**Cost.** Until then a new node does not start; it fails after 30 s. A node that moved may be unreachable until maintenance has finished the import.

**Test.** `test_node_that_moves_during_a_recovery_hides_no_dropped_node` and
`test_new_node_joins_a_recovered_cluster_only_after_the_others_have_reported` in `tests/integration/maintenance/test_restore_safety.py`.

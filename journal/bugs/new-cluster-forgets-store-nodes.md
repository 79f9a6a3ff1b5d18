# `recover --new-cluster` dropped store nodes

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The survivor had missed the addition of three nodes. Running processes kept writing to six, and a new mount
gave `EIO` for a tenth of the files.

**Cause.** etcd went back to the old placement map, and a node registers only at its start.

**Fix.** While an import is pending, a node puts back its own copy of the map if that is a later version with the same
first members. Registering again would change the order, which defines the placement.

**Test.** `test_new_cluster_from_a_lagging_member_keeps_the_added_store_nodes` in
`tests/integration/maintenance/test_restore_safety.py`.

# Maintenance compacted the history of other applications

**Found by.** The manual admitted it, and a model that reviewed the known issues of release 0.3.0 marked it for a fix.

**How it showed.** On an etcd that `sparsefs meta` does not run, another application could no longer read an old revision
of its key after `meta_node.compaction_retention`.

**Cause.** A compaction covers all keys.

**Fix.** Before each compaction, maintenance counts the keys that do not start with `sparsefs`. If there are any, it logs
that instead, unless half of the quota is in use. A supervisor owns its etcd, and still compacts it.

**A failed attempt.** At first maintenance never compacted such an etcd. A model that tested the fix showed that one stray key
then fills it, which stops every application.

**Left.** If its owner does not compact a shared etcd, it still loses its history at half of the quota.
An application that has no key at that moment is not seen.

**Not chosen.** A setting that allows the compaction: etcd has one, `--auto-compaction-retention`.

**Test.** `test_maintenance_keeps_the_history_of_another_application` in `tests/integration/faults/test_etcd_space.py`.

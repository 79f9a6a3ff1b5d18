# Compaction during an outage lowered the redundancy of old data

**Found by.** A model that read release 0.3.0.

**Symptom.** With one of three nodes down, compaction replaced a head that had three copies by one that had two.

**Cause.** Compaction used the put of a commit, which accepts fewer nodes or racks so that saves go on. Compaction can wait.

**Fix.** Its puts fail unless the chunk is on as many nodes and racks as the placement map allows. The file is tried again 30 passes later.

**A wrong guess.** A first review left this, since a loss takes more than m failures in all. But the first node may be back by then.

**Not chosen.** Pausing compaction while any node is down: a large cluster has fallback nodes, and often a dead one.

**Cost.** Such a cluster compacts nothing during the outage, and `compaction_failures` rises.

**Test.** `test_compaction_during_an_outage_keeps_the_redundancy` in `tests/integration/maintenance/test_compaction.py`.

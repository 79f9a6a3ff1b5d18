# One lost tree node stopped all collection

**Found by.** The documents of release 0.3.0 admitted it, and a model reproduced it.

**Symptom.** No garbage was deleted until an operator removed the file, so the store filled.

**Cause.** The mark cannot know which chunks a lost node refers to.

**Fix.** It knows that they were uploaded before the record of that root was written. After four failed marks, the fifth skips lost trees
and images, and the sweep spares everything older than their records. The collection still fails, so that `status` reports it.

**Mistake.** The first version did not pass that bound to the sweep. The test, which puts the node back and reads the file, found it.

**Left.** Older garbage stays. A node on a store node that is down is not known to be lost, and still stops the collection. A pass that
never ends was not reproduced: each request has a timeout, and each mark and sweep one of six hours.

**Test.** `test_newer_garbage_is_collected_beside_a_lost_tree` in
`tests/integration/maintenance/test_blocked_collection.py`.

# `recover --new-anchor` took an intact etcd for outdated

**Found by** a language model that tested release 0.5.0.

**Symptom.** After an earlier restore and the loss of every member of the anchor, the command installed an old copy from another node. Commits kept failing.

**Cause.** An etcd of another generation than the log counted as detached from it, even if a later log had confirmed more for that etcd.

**Fix.** Such an etcd is ahead of the copy, so the log starts again from it. The test copy of a backup has no confirmation, and a sealed log has every confirmed record, so neither qualifies.

**Test.** `test_new_anchor_keeps_an_intact_etcd_of_a_later_generation`.

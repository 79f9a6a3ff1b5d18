# `recover --new-cluster` during an upgrade keeps the members of 0.3.0 out

**Found by** a model that tested a mixed cluster, in 3 of 3 runs. No data is lost.

**Symptom.** After a recovery on the only upgraded metadata node, the others exit with `invalid downgrade`, until both are upgraded.

**Cause.** etcd raises the cluster's version once every member runs 3.5, and the recovered cluster has one member. The manual did not say so.

**Fix.** docs/upgrading.md has the step. The behaviour is etcd's, and stays, so there is no test.

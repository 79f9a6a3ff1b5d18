# `status` accepted two recovered clusters as one

**Fixed in 0.5.0.** With [the metadata log](../recovery-from-log.md), the second recovery has every confirmed commit of the first, which then confirms none. The test is
`test_second_recovery_has_every_commit_of_the_first_which_then_confirms_none` in `tests/integration/maintenance/test_log_recovery.py`. It remains below format version 5.

The rest describes release 0.4.0.

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** `recover --new-cluster` ran on both survivors of five members. `status` printed 5 of 5, while the
clients committed to a cluster of one voter, whose disk then failed.

**Cause.** `status` asked each endpoint only about itself, and both clusters keep the old cluster ID.

**Fix.** `status` fails unless every member lists the same voters. The manual says which survivor to choose, and how to
give a cluster up.

A member with such a request also shows a claim on its peer port, for three election timeouts and then throughout the
recovery. Of two claims, one whose recovery has begun goes on, or else the newer log. The other member drops its request, and
later joins. At first the age of the own claim stood for whether the other had begun; a model that tested the fix made both drop theirs.

**Left.** Two members that cannot reach each other still make two clusters. Take three runs, each with the
request on every member that exists:

1. Only A has survived. A must start a cluster, or the command is useless.
2. Only B has survived. B must start one too.
3. Both have survived, and no message passes between their sides.

A has the same disk, request and replies in runs 1 and 3, and B in runs 2 and 3. So both start a cluster in run 3. Only a third party that both
must reach could differ, and the chunk store is the only one. Requiring a majority of it would refuse a recovery while its nodes are down. It could
not refuse a second recovery either: that is also what follows the loss of the first survivor, which the store cannot tell from a cut.

**That covers only a total cut.** If both sides reach the store, its nodes could accept puts only from the newest recovery that they have seen.
A model that reviewed the argument proposed this. In a prototype, each put carried the sequence offset of its recovery, and a node refused one
below the highest that it had seen. A was recovered, then B, each with one mount:

| Call on A | Today | With the fence | In B's filesystem |
|---|---|---|---|
| A save before B's recovery | Succeeds | Succeeds | No |
| A save after that, before B's first put | Succeeds | Succeeds | No |
| A save after B's first put | Succeeds | `EIO` | No |
| `rename` and `mkdir` after it | Succeed | Succeed | No |

So both clusters still have confirmed commits that the other lacks. The fence also picks the wrong one: B is the mistake, yet its first put stops
the cluster that has served since the outage, and that one stays fenced if the operator gives B up. It was not kept.

No fence can close the first row. Those saves are confirmed before B starts, in a run that is the same so far as one in which B never does. And B
must start if A is lost after them.

An expiry of the request would cover only a machine that boots much later, and would drop a request whose start is merely delayed.

**Test.** `test_two_requests_for_a_new_cluster_make_one_cluster` and
`test_status_reports_two_clusters_that_were_recovered_from_one` in
`tests/integration/faults/test_etcd_membership.py`.
`test_survivors_that_cannot_reach_each_other_make_one_cluster` there is expected to fail.

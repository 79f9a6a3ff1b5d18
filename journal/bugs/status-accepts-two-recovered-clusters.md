# `status` accepted two recovered clusters as one

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** `recover --new-cluster` ran on both survivors of five members. `status` printed 5 of 5, while the
clients committed to a cluster of one voter, whose disk then failed.

**Cause.** `status` asked each endpoint only about itself, and both clusters keep the old cluster ID.

**Fix.** `status` fails unless every member lists the same voters. The manual says which survivor to choose, and how to
give a cluster up.

A member with such a request also shows a claim on its peer port, for three election timeouts and then throughout the
recovery. Of two claims, one whose recovery has begun goes on, or else the newer log. The other member drops its request, and
later joins. At first the age of the own claim stood for whether the other had begun; a model that tested the fix made both drop theirs.

**Left.** Two members that cannot reach each other still make two clusters. Each sees exactly what the only survivor would
see, and the request is the operator's statement that the others are gone. A rule that stops one of them would stop an only survivor too. The chunk
store is no arbiter: the same partition can divide its nodes, a recovery must work without it, and a second recovery is also what follows the loss of the
first survivor. An expiry of the request would cover only a machine that boots much later, and would drop a request whose start is merely delayed.

**Test.** `test_two_requests_for_a_new_cluster_make_one_cluster` and
`test_status_reports_two_clusters_that_were_recovered_from_one` in
`tests/integration/faults/test_etcd_membership.py`.
`test_survivors_that_cannot_reach_each_other_make_one_cluster` there is expected to fail.

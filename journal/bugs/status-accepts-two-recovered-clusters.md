# `status` accepted two recovered clusters as one

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** `recover --new-cluster` ran on both survivors of five members. `status` printed 5 of 5, while the
clients committed to a cluster of one voter, whose disk then failed.

**Cause.** `status` asked each endpoint only about itself, and both clusters keep the old cluster ID.

**Fix.** `status` fails unless every member lists the same voters. The manual says which survivor to choose, and how to
give a cluster up.

**Not chosen, or left.** Two requests still make two clusters: each overrides the wait for the other members, which is
its purpose.

**Test.** `test_status_reports_two_clusters_that_were_recovered_from_one` in
`tests/integration/faults/test_etcd_membership.py`.

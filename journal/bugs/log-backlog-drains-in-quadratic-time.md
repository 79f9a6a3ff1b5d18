# The log drained its backlog in quadratic time

Found by a language model that tested release 0.5.0. After an outage, 48,000 records blocked all commits for 253 s, and took 7 GB in etcd.

**Cause.** Each page was a sorted and filtered read, for which etcd loads the whole range whatever the limit.

**Fix.** That read is now conditional on the counter, and runs only if it covers at most one page. A larger backlog is listed once in key order, and then read by key. Such a backlog is also rare now that [every update waits](updates-return-before-the-log-has-them.md).

**Test.** `LogOverloadTest.BacklogIsLoadedAConstantNumberOfTimes` counts the records that etcd would load.

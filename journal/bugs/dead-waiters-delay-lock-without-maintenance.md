# Without a maintenance node, dead waiters delay a lock for up to 100 s

**Found by** a language model that tested the fixes of others. A holder and six waiting hosts were killed. The next waiter got the lock after 79 s and 97 s in two runs.
With release 0.5.0, or with a maintenance node, it took 20 s. A holder that died alone, 70 s into a wait, was revoked after 38 s.

**Cause.** A waiter far from the head watches its predecessor for 30 to 60 s, and suspects it only afterwards. The revocation takes 20 s, and the pass over all holders
that follows takes 20 s more for the other dead hosts.

**Fix.** While at most 64 hosts use locks, a blocked host reads all their keys once a second, as in release 0.5.0. With more, it repeats that count once a minute.

**Still open** with more than 64 such hosts and no maintenance node. The same reads by 2,000 hosts [overloaded etcd](many-lock-waiters-leave-free-lock-unused.md).

**Test.** `test_waiter_behind_dead_hosts_gets_the_lock_within_30_seconds`.

# A single bundled etcd member confirmed a commit before it was on disk

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** With the member's filesystem frozen, `fsync` on a mount succeeded. A restart from a copy of the
frozen disk had the old bytes.

**Cause.** etcd 3.4.16 applies and answers an entry of a single member while it is still syncing its log. etcd fixed
that in 3.4.21 and 3.5.5.

**Fix.** A build on Debian bundles Debian's newest etcd 3.5, which was 3.5.30. A supervisor refuses an etcd without the
fix if it is the only member, or is to become the only voter by `recover --new-cluster`.

**Not chosen.** conda-forge ends at 3.4.16. Debian 13's 3.5.16 lacks the fix for stale reads after a pause (3.5.28), so
the build prefers Debian 14's. If that has no 3.5, or it does not run on the machine's glibc, the build says so and takes Debian 13's.
`test_bundled_etcd_has_the_fix_for_stale_reads` then fails; the 75 other passing tests of the members also passed on 3.5.16.
The stale read itself was never reproduced here, and a client
does nothing more against it on an older etcd.

**Cost.** Debian's etcd needs glibc 2.34. A build on another system needs `ETCD_PROGRAM`, or bundles 3.4.16 and then needs
several members. etcd cannot return to 3.4. A model that tested the fix showed that a supervisor then took etcd's exits for
bad data, and discarded it. This release refuses instead; 0.3.0 still does so, unless `meta_node.etcd_program` names a 3.5.
The refusal at first followed a failed start, and was missed in one test run, probably because the leader had lowered the cluster's version meanwhile. It now
precedes every start.

**Test.** `test_single_member_acknowledges_no_write_before_it_is_on_disk` and the two tests before it in
`tests/integration/faults/test_etcd_recovery.py`. The upgrades are in `test_etcd_restarts.py`.

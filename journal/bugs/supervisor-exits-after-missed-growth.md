# A supervisor exited after its etcd had missed the growth

**Found by.** A model that tested the fix for logs with outdated voters without having written it. No release has the
fault.

**How it showed.** One etcd was frozen while two members joined, and was then killed. Its supervisor exited, and advised
removing a healthy member.

**Cause.** A log with outdated voters joins under a new ID. That took the path of a new member, which refuses to join
while etcd has a voter that the list from the supervisor's start lacks.

**Fix.** That refusal applies only to a member that is neither listed nor in the middle of a join.

**Test.** `test_running_supervisor_rejoins_after_its_etcd_has_missed_the_growth` in
`tests/integration/faults/test_etcd_membership.py`.

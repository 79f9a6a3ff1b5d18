# Running clients did not use the members that were added to etcd

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** etcd grew from one member to three, and `status` succeeded. When the first member died, every mount gave `EIO`.

**Cause.** A client knew only the `meta.endpoints` of its start.

**Fix.** Mounts, store nodes and maintenance list etcd's members every 5 s, and add the voters that have joined since their first list.

**Not chosen.** Using every voter: an operator may have left one out, or put a proxy before them. Having `status` ask for restarts: that
is 600 handovers for one new member.

**Cost.** One thread and that request for each process. A member is used up to 5 s after it has joined.

**Test.** `test_running_clients_use_the_members_that_were_added` in `tests/integration/faults/test_etcd_membership.py`.

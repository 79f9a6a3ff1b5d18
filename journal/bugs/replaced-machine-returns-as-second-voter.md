# A replaced machine that booted again ran as a second copy of its member

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A machine was replaced under its host name, and the old one was repaired and booted. With two of
three members paused it completed a quorum, `fsync` succeeded, and the commit was then lost.

**Cause.** A supervisor takes the ID of the voter at its `peer_address` for any disk, and etcd dials its peers itself,
so it takes part even if nobody can dial it.

**Fix.** A waiting supervisor starts etcd only if its peer port has received a request in the last 5 s. Each running
etcd keeps dialing every voter, and each waiting supervisor polls the others, so such requests show which machine the
members take for that address.

An etcd that was only suspended asks no supervisor. So a member without data, whose ID has served before, now removes that ID
and joins as a learner. The others then reject the old etcd, which exits. In 16 runs that killed all members or the leader
up to 1.5 s after that decision, the cluster came back with every write and without an operator.

**Cost.** Until the learner is promoted, a cluster of three has two voters, and needs both.

**A failed attempt.** At first the ID changed whenever there was a quorum. A fifth member that was down meanwhile then had outdated
voters, and counted as a third lost disk after a full stop. The ID therefore changes only if every other voter serves.
Nor does it change during an upgrade of etcd: a model that tested the fix saw the last member on 3.4 fail to rejoin in 3 of 56 runs.

**Not chosen, or left.** The finder suggested reading a token back through the own address. A machine often resolves its
own name through `/etc/hosts`, and would pass. Not covered: a suspended machine that was replaced while another voter was
down or during an upgrade of etcd, and an old machine that some members still resolve. The manual says to power it off first.

**Test.** `test_replaced_machine_does_not_start_beside_its_replacement` and
`test_etcd_of_a_replaced_machine_cannot_resume_as_a_voter` in `tests/integration/faults/test_etcd_membership.py`. The second
is expected to fail with a voter down.

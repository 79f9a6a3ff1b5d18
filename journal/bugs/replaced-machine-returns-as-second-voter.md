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
voters, and counted as a third lost disk after a full stop. For a while the ID therefore changed only if every other voter served.
Now a log that has missed just one such change among five or more voters is not counted as a lost disk. It still does not vote, and it was compared with
the others before the first start. A member on etcd 3.4 keeps the narrower rule, since its removal could raise the cluster's version: a model that tested the
fix saw the last such member fail to rejoin in 3 of 56 runs.

**Not chosen, or left.** The finder suggested reading a token back through the own address. A machine often resolves its
own name through `/etc/hosts`, and would pass. Not covered: a replacement on etcd 3.4 while another voter is down or on 3.5, one that has to
complete the quorum after a full stop, and an old machine that some members still resolve. The manual says to power it off first.

**Test.** `test_replaced_machine_does_not_start_beside_its_replacement` and
`test_etcd_of_a_replaced_machine_cannot_resume_as_a_voter` in `tests/integration/faults/test_etcd_membership.py`. The second
is expected to fail on etcd 3.4 with a voter down.

**From format version 5,** such a quorum loses no confirmed commit: it lacks the last record of the [metadata log](../metadata-log.md), so it confirms
and collects nothing. What remains is an outage until `metadata restore --from-store --overwrite`. The test is
`test_replaced_machine_that_completes_a_quorum_undoes_no_confirmed_commit` in `tests/integration/faults/test_metadata_log.py`.

# A replaced machine that booted again ran as a second copy of its member

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A machine was replaced under its host name, and the old one was repaired and booted. With two of
three members paused it completed a quorum, `fsync` succeeded, and the commit was then lost.

**Cause.** A supervisor takes the ID of the voter at its `peer_address` for any disk, and etcd dials its peers itself,
so it takes part even if nobody can dial it.

**Fix.** A waiting supervisor starts etcd only if its peer port has received a request in the last 5 s. Each running
etcd keeps dialing every voter, and each waiting supervisor polls the others, so such requests show which machine the
members take for that address.

**Not chosen, or left.** The finder suggested reading a token back through the own address. A machine often resolves its
own name through `/etc/hosts`, and would pass. Not covered: an old machine whose etcd never stopped, such as a suspended
virtual machine, and one that some members still resolve. The manual says to power it off first.

**Test.** `test_replaced_machine_does_not_start_beside_its_replacement` in
`tests/integration/faults/test_etcd_membership.py`.

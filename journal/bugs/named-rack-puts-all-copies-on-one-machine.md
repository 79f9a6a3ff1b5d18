# A rack name let one machine hold every copy of a chunk

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Three machines with three disks each were deployed as `rack-a/HOST`. About 1 chunk in 28 had its
three copies on one machine, whose loss destroyed synced files.

**Cause.** The placement has one level of failure domains. `deploy` makes that the machine unless a rack is named, but
chose the code by the number of machines in either case.

**Fix.** `deploy` refuses a machine with more than m nodes if the named racks are too few for the code, or if that
machine is in several racks, provided that the machines alone would do as domains. A node's rack cannot change, so
`deploy.allow_machine_dependence` lets an existing cluster be deployed again. `status` now warns of machines as well as
racks.

**Not chosen, or left.** With a second level in the placement, two releases would disagree on the nodes of a chunk
during an upgrade.

**Cost.** Such a deployment file needs more racks, no rack names, or that setting. An existing cluster stays exposed
until its nodes are replaced.

**Test.** `test_deploy_refuses_racks_that_let_a_chunk_depend_on_one_machine` in
`tests/integration/faults/test_code_changes.py`.

# Leads on deployment and upgrades

The models that tested release 0.3.0 left these suspicions unconfirmed.

| Lead | Result |
|---|---|
| A second `deploy` without `ca/` creates a new authority | Reproduced and [fixed](bugs/deploy-creates-second-authority.md) |
| A second replacement of the authority reuses `new-ca`, because the manual's `;` goes on after an error | The manual now has `&&` |
| `--new-cluster` on a survivor with a new address keeps the old one | Fixed: `test_survivor_with_a_new_address_is_found_by_the_other_members` |
| A kill during a learner's join needs an operator | Not in 16 runs, with kills of the leader or of all three members up to 1.5 s into the join |
| An old `--new-cluster` request applies at a boot without a network | Not run. It is the open case of [survivors that cannot reach each other](bugs/status-accepts-two-recovered-clusters.md) |
| A crash before a new cluster's first replicated entry leaves data on one member | Harmless in 8 runs that killed all three members while only one had a log: all served after their restart |
| `status` does not list a metadata node that went back to 0.3.0, because its announcement stays | [Fixed](bugs/status-omits-outdated-metadata-nodes.md) |
| `cluster down` misses a node that a second `deploy` moved to another machine | Not in two runs that took a store node and a mount off a machine: it stopped both |
| A host that is listed several times can lose only its last store node | Not run |
| Directories that were restored after a crash lengthen each later handover | Not run |
| The helper aborts the connection if a dead mount takes over 10 s to exit | Not run |
| A failed lookup in an etcd outage detaches a nested mount | The finder's three tries did not show it |
| An undone or repeated rollout deletes the serving pod, or an old pod wins the mount after two crashes | Not run: the test machine has no kubelet |
| `x-systemd.automount` deadlocks | Not run: the test kernel has no autofs |

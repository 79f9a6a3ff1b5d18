# After a recovery, every host appended to the log

Found by a language model that tested release 0.5.0. With 2,000 mounts, commits took minutes for 7 minutes after a recovery, and hundreds gave `EIO`. The log services completed no append in six minutes.
`status` suggested `--new-anchor` for the overloaded nodes.

**Cause.** A host whose services had failed appended by itself for 30 s at a time, so a slow anchor got 2,000 proposers. From reading: a host also kept the list of services from its commit, which is empty
after a recovery, and a service announces itself only after an append of its own.

**Fix.** Such a host appends only with a turn in etcd. One call for each process polls with jitter, up to 2 s apart. That one read also gives the current services and the confirmed sequence, so most waiters finish without a turn.
A turn that replaces an expired one lasts twice as long: a frozen holder costs 1 s, and a slow anchor gains one writer in 8 s. Checkpoints and restarts of the log have turns of their own.
The other services take the same turn. Only the primary needs none, so the usual commit costs nothing more. `status` names `--new-anchor` only if every node answers and most have another disk.

**Measured** on one busy machine, one run each. 16 mounts renamed files for 45 s. A proxy held the anchor's requests for the first 15 s, and then served one every 150 ms. It was not repeated with 2,000 mounts.

| | Renames | All waiting calls had ended at | Median of the later ones | Requests to the anchor while it was held |
|---|---|---|---|---|
| 0.5.0 | 24 | 51 s | 17 s | 50 |
| With turns | 304 | 25 s | 1.2 s | 20 |

**Cost.** Without a service, an append takes one more read and three more writes in etcd. A host can no longer confirm its last commit while etcd is down too.

**Tests.** `test_hosts_without_a_log_service_take_turns_at_a_slow_anchor`, `test_status_suggests_no_new_anchor_for_nodes_that_are_slow`, `LogOverloadTest.TurnHasOneHolderUntilItIsReleasedOrExpires`.

# A `cluster restart` during another's handover stopped the live mount

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** A second `cluster restart mount-0` began just as the first one's handover committed. It started the mount cold, so jobs got
`ENOTCONN` and their unsynced edits became drafts. Both commands succeeded.

**Cause.** The command took a mount that refused a connection for one of 0.2.0. A new process serves jobs before it listens.

**Fix.** While the process runs and its mountpoint is mounted, the command waits for the socket, and fails after `--timeout`. It starts cold only
if there is no socket at all for a second. It restarts the other roles before it waits: a model that tested the first version found that
`cluster restart meta-0 mount-0` waited for a mount that waited for etcd.

**Two successors.** Overlapping commands could still start two new processes. One missed the exiting process, tried a cold start, and failed with
`Address already in use`; the mount was unharmed. A lock for each mount now orders the handovers. It does not replace the wait, since a killed
command releases it while its new process is still starting.

**Cost.** A mount that hangs in its start after a crash needs `--cold`.

**Test.** `test_restart_waits_for_a_live_mount_that_does_not_listen_yet`, `test_overlapping_restarts_hand_the_mount_over_in_turn` and `test_restart_starts_etcd_before_it_waits_for_a_mount` in `tests/integration/faults/test_reload.py`.

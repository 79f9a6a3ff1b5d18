# `cluster up` reported a mount that did not exist

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** On a machine that had missed the copy of its deployment, `cluster up` started a private cluster.
After the copy, it printed "Mounted" for the deployed mountpoint, and saves went to the local disk.

**Cause.** Processes are matched by name, so the private `mount-0` counted as the deployed one, and the mountpoint was
printed from the config file.

**Fix.** `cluster up` fails unless a filesystem is mounted at each mountpoint, and says to run `cluster down` first.
That also stops [the private cluster's other nodes](added-store-host-orphans-maintenance.md).

**Not chosen, or left.** The first `cluster up` still creates a private cluster, which is its documented job in an empty
directory.

**Test.** `test_cluster_up_takes_no_private_mount_for_the_deployed_one` in `tests/integration/cli/test_redeployment.py`.

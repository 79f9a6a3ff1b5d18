# In an outage of etcd, `fsync` calls with nothing to commit delay writes

**Found by.** A model that tested [the check for an undone commit](fsync-confirms-commit-that-restore-undid.md). Release 0.3.0 does not have this delay.

**Symptom.** With etcd paused, 4 threads synced an unchanged file. They took 5 s each, in turn, and a `pwrite` to the file waited 19.5 s. No call failed.

**Cause.** Each call waits 5 s for the check of its pin, while the kernel holds the inode's lock.

**Kept as a cost.** Skipping the check after a timeout was not tried: a restore of the metadata follows an outage, so the skipped checks would be those that notice it.

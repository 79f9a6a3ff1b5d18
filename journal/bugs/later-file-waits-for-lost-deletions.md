# The restore of a later backup file waits for lost deletions (a cost)

**Found by** a model that tested [the wait of a second restore](second-restore-skips-deletion-wait.md).

**Symptom.** Within 20 minutes of the loss of etcd, a backup file is written, loses its retention and is restored. The restore and `fsck` wait, although no lost deletion can name its data.

**Cause.** Every first restore records the lost deletions, and only a retained backup is exempt. A sequence alone does not show that a file is from this cluster.

**Outcome.** The manual gives that wait for each file that nothing retains, so it stays. No data is lost.

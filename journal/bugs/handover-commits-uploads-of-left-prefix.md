# After a handover to a copy of the S3 prefix, fsync confirmed chunks that the copy lacked

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** A job's unsynced writes were uploaded after the prefix was copied. The mount was reloaded with the new prefix, and the job's `fsync`
succeeded. The head gave `EIO` on other hosts.

**Cause.** The new process inherited the uploads, and a commit verifies only the prefix of its own process.

**Fix.** Only the old process can tell a copy from an alias of its prefix. If it holds an upload pin after the drain, it verifies its location, and
refuses the handover otherwise. The new process has moved the cluster by then, so the job's `fsync` gives `EIO`, and the head stays whole.

**Not chosen.** Refusing every handover whose settings differ would refuse a new endpoint for the same bucket.

**A postponed move.** If the copy refuses puts, the new process starts without moving the cluster, so the old one's check passed. A model
reproduced the same loss that way. Such a process now refuses a state with an upload pin, and the old one goes on and commits to its own prefix.
A first attempt looked for that pin before the handles were loaded, and so found none.

A model that tested this showed that the retry after an `fsync` moved the mount to that copy, by then outdated, because the refused put preceded the check of
the newest revisions. That check now also follows a refused put (`test_handover_to_an_outdated_copy_is_refused_if_that_refuses_puts`).

**Open.** Release 0.3.0 makes no such check as the old process, and records no prefix that the new one could compare. One handover that both upgrades and moves
the mount confirmed an unreadable head in 4 of 4 runs; the chunks stay in the former prefix (`test_upgrade_that_also_moves_the_prefix_confirms_no_unreadable_head`,
an expected failure). The new process could read one chunk of each upload pin. That was not built.

**Cost.** On S3, a handover with unsynced uploads adds one etcd read to its pause, and is refused if the old process cannot reach etcd.
So is one on a full bucket, if its settings are not the recorded ones, or none are recorded, as at the first upgrade.

**Tests.** `test_handover_is_refused_if_its_prefix_lacks_the_uploads`, `test_handover_with_uploads_is_refused_if_the_copy_refuses_puts`.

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

**From 0.3.0.** That release makes no such check as the old process, and records no prefix that the new one could compare. One handover that both upgraded
and moved the mount confirmed an unreadable head in 4 of 4 runs. So the new process lists the chunks that each file has inherited from 0.3.0, and reads one block
of each before the file's first fold or commit. If one is missing, the file gives `EIO` and its head stays whole. A further handover carries the list.
One chunk for each upload pin would not do, since a copy made during the upload has some of them, and reading all would not fit into the pause. Of a tree that was
already folded only the root is read: as for [commits](moved-prefix-still-accepts-commits.md), a copy that has the last object is taken to have the earlier ones.
The check was deleted when the handover from 0.3.0 was.

**Cost.** On S3, a handover with unsynced uploads adds one etcd read to its pause, and is refused if the old process cannot reach etcd.
So is one on a full bucket, if its settings are not the recorded ones, or none are recorded, as at the first upgrade.
After the upgrade, the `fsync` of 1 GiB with about 900 MiB inherited made 228 requests in place of 1, and took 0.4 s in place of 0.01 s (two runs, local MinIO, a loaded machine).

**Tests.** `test_handover_is_refused_if_its_prefix_lacks_the_uploads` and `test_handover_with_uploads_is_refused_if_the_copy_refuses_puts`.

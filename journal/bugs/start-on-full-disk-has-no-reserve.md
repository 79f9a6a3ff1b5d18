# A full data directory can hide lost writes, and reported synced ones

**Found by.** A model that tested [the reserve of the discard log](full-data-directory-hides-lost-stores.md). Release 0.3.0 has no reserve at all.

**Symptom.** The disk of `mount.data_directory` was full at the first start of this release. After a crash, 0 of 100 files with lost writes gave `EIO`; with space at the start, all did.

In the reverse case, files were changed before the disk filled, and synced after. After a crash, 196 of 300 gave a false `EIO`, and again after a cold restart while the disk stayed full.

**Cause.** The reserve cannot be allocated on a full disk. In the reverse case, the log keeps the file's dirty record, and the reserve stores no record of a commit.

**Changed.** The mount's error no longer claims that it has a reserve. It still logs that a restart may forget discards.

**Attempt.** A build that exits if it cannot allocate the reserve failed the restart on the full disk. That would stop the upgrade of a host whose jobs need no space there, so it was dropped.

| Rejected, without being built | Harm |
|---|---|
| Refuse writes that have no record | Fails jobs whose writes need only memory |
| Store each commit in the reserve | Those records take the slots of dirty files, which trades a false error for a missing one |

**Fix of the reverse case.** The reserve stores the commit of a file that the log has as dirty. Any other record may take that slot, so no error goes missing for it.

**Why the first case is a limit.** A disk that has had no free block since the first start holds the same bytes after a crash, whether writes were lost or not. Promise 5 allows that loss, and each call on the writer's own
descriptor fails. Remedy: free 2 MiB there before the first start.

**Tests.** `test_write_that_was_synced_on_a_full_data_directory_gives_no_error_after_a_crash`, and `test_lost_write_is_reported_if_the_first_start_was_on_a_full_data_directory`, an expected failure.

# `fsck` succeeded although a backup could not be restored

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A file was backed up and removed, and a bit was flipped in each copy of its data. `fsck` succeeded,
and after a rollback the file gave `EIO`.

**Cause.** `fsck` listed histories and snapshots, but no backups.

**Fix.** Without a path, `fsck` also checks each backup's image and the revisions that only backups retain, and names
the backup.

**Not chosen, or left.** `status` still does not look at backups, as the manual says.

**Cost.** `fsck` reads that data too. After the removal of a damaged file, it fails until the backups that have the file
are deleted or replaced.

**Test.** `test_fsck_names_a_backup_whose_data_is_destroyed` in `tests/integration/maintenance/test_fsck_scope.py`.

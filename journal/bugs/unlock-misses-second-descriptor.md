# An unlock did not flush a second descriptor

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With `visibility=open`, a process locked a file, opened it again, wrote and unlocked. The next holder read
the old value, and the later `close` overwrote its update. An `fcntl` unlock through the second descriptor succeeded and
released nothing.

**Cause.** With that policy a file can be open as several kernel inodes. The lock table, the flush and the fencing key
knew only the one that had taken the lock.

**Fix.** `FileLocks` finds a file's locks by its inode. A grant gives the fencing key to each clean kernel inode with a
writable handle, and so does each writable open under the lock. The release flushes them all. Once a lock has covered
two, their commits are conditional on their base, so an older descriptor gets `ESTALE` and does not overwrite the
update.

**Rejected.** Looking the key up at the commit: an unlock's flush holds the lock's mutex, and a released key must stay
on the bytes that were written under it.

**Cost.** The grant of a write lock looks at each open file of the host. Not measured.

**Mistake.** The first version marked a file as locked before it had written back earlier stores, so an idle `flock`
published them. `test_idle_process_does_not_publish_the_edit_of_another` caught that.

**Test.** `test_unlock_flushes_a_descriptor_of_another_revision`,
`test_descriptor_of_another_revision_releases_a_record_lock`,
`test_older_descriptor_does_not_overwrite_an_update_under_its_lock`.

# A holder whose lock had timed out replaced an update that followed a rename

**Found by** a model that tested [the fix for the first update](timed-out-holder-removes-next-update.md).

**Symptom.** A shell locked the data file itself, and its mount was paused for over 20 s. On another host, one holder saved by a rename, and the next in place. The
shell's `mv`, `install` or `rm` then succeeded, and both updates were gone, in every run.

**Cause.** A commit under a lock on the file itself records that lock's inode and no name. The shell's lock is on the replaced inode, so nothing matched.

**Fix.** A rename or an unlink knows the name that it removes. If the caller has locked an earlier file under that name, and the head was committed under a later
lock on the present file, the mount asks etcd whether the caller's grant is still valid, and gives `ESTALE` if not. It cannot rely on the heartbeat, which a
request can precede after a pause. A valid holder of the replaced file is not refused, and neither is a caller that has locked the present file. Nothing new is stored.

**Cost.** One etcd read, only in that case.

**Tests.** `test_holder_whose_lock_has_timed_out_cannot_replace_an_update_that_followed_a_rename`,
`test_holder_whose_lock_has_timed_out_can_replace_the_successor_file_under_a_new_lock`, `test_valid_holder_of_a_replaced_file_can_remove_the_update_of_its_successor`.

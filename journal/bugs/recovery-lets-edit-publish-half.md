# A recovery during the publication of a file lets the edit publish half of a save (fixed)

**Found by** a language model that tested the system without having written it, by reading `write_settler.cc`.

**Symptom.** The command of `sparsefs edit FILE` has ended, and the publication waits for another host, which still has unsynced writes to the working copy. etcd is lost and recovered during that wait.
`edit` exits with 0, and the file gets a synced revision without those acknowledged writes.

With a live second host this happened in 5 of 7 runs, and with a crashed one in every run. With a restart of etcd instead of the recovery, the edit is whole or fails.

**Cause.** `publish_edit` calls `check_edit_is_live`, which notices a restore, only before `settle_parts`. `CloseWaiter` then polls the `reader/` keys, which are not durable. After the recovery it finds none
until the other host has registered again, and takes the file for closed. No fencing has recorded a lost write, and the commit is conditional only on the lease, which the recovery keeps.
A directory or a new name is checked again in `rename_result`. A merge uses the same wait.

**Fix.** The commit checks for a restore again, after that wait and after it has pinned the parts. It costs two reads.

**Test.** `test_recovery_during_the_wait_for_a_crashed_writer_fails_the_edit` in `test_edits_beside_rollbacks.py`.

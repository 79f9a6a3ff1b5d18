# After a crash of the mount, a former lock holder overwrote the next one

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** A process locked a file, its mount crashed and restarted, and another host locked and changed the file. The first process then
opened it again, and its commit replaced that change. Only its later unlock gave an error. So it did for a file under a lock file, and after a
cold restart.

**Cause.** The new mount did not know which processes had locks, so that open looked like one of a process that takes none.

**Fix.** `GrantDirectory` stores each grant of [`GuardLockTable`](lost-lock-commits-guarded-file.md), and the next process loads them as lost
grants. Such a grant guards other files as before. It also guards the locked file: each commit under a write lock now records its grant, and
a former holder's commit fails if the head has a later one, or a later exclusive key exists. The grant ends when its holder requests the lock
again, its owner unlocks the whole file, or `/proc` shows that the holder has closed the file.

**Rejected,** without being built.

| Option | Harm |
|---|---|
| Refuse the holder's writable opens, or all its commits | Fails a job that locks again, or whose lock nobody else wants |
| Adopt the old etcd keys | `filelock` leaks its descriptor when the unlock fails, and would wait for itself |
| Keep the holders in the recovery table, until the RELEASE | Misses a cold restart, and the helper would have to record releases |

**Cost.** Each exclusive lock creates and removes a small local file; the time was not measured. The lock call blocks while the data directory does, because the
record must precede the grant. While a lost grant lasts, each open by its holder
reads that process's descriptors. The newest 256 grants are kept.

**Mistakes.** A model that tested the first version found five. A rename over the locked file was not checked. A child's request for the lock ended its parent's grant. A lost grant refused a holder
that had locked again in another thread, and the next holder of a file that a reader kept open. And a blocked data directory held up every open.

Models that tested the second version, which ended a grant only for its own thread, found that it failed correct jobs. A shell that had locked
again through `flock 9` lost its later `echo >file`. Valid holders got `ESTALE` beside a former holder's open file, or after a lock call in another
thread. So each new grant now ends the lost ones, also for open files with changes.

**Three more fixes.**

| Case | Fix |
|---|---|
| Another process of the host had got the lock since, which ended the lost grant | Only the former holder's own new lock ends it. Another's suspends it while that lock lasts, and takes it from the open files, so the valid holder is never refused (`test_lock_request_of_a_child_leaves_the_lost_lock_of_its_parent`, `test_former_holder_cannot_commit_after_a_next_holder_on_its_host`) |
| Any request for the lock, even a refused one, cleared the guard of the open locked file | Only the former holder's request does, or one for an empty file (`test_failed_lock_request_leaves_the_lost_lock_on_an_open_file`) |
| It renamed over the locked file in another thread | A lost grant guards the locked file for every thread, as it already did for commits (`test_former_holder_cannot_rename_in_another_thread`) |

**A fourth.** The former holder had the file open and had closed a duplicate, and another local process opened the file for writing. That dropped the guard, because the writers of a host share one commit.
The holder's next write now restores it (`test_idle_open_leaves_the_lost_lock_on_an_open_file`). Only a mount that starts with lost grants pays for that check. A store to a mapping does not restore the guard.

**Limit: equal requests.** The former holder writes, locks again, and calls `fsync`. If the bytes derive from what it has read under the lost lock, that must fail. If they derive from nothing, and the job locks
only to publish them, it must succeed. The mount chooses the second when another thread takes the lock (`test_new_lock_of_another_thread_does_not_cover_the_earlier_writes_of_a_former_holder`). Lock again before writing.

**Limits.** Those of lock files: format 4, a holder that the mount may inspect, and a head that the next holder committed. SQLite's locks are not recorded. On a full disk, grants go to a [reserve](full-data-directory-hides-lost-stores.md).

**Tests.** `tests/integration/faults/test_lost_locks.py`, and `test_lock_that_a_crash_of_the_mount_lost_refuses_a_commit_through_a_new_open`.

**Two more cases,** from a model that tested the last version.

- An unlock of a lost lock failed before it reached the guard, so a shell that kept the descriptor had its later saves refused, and saw no error. Release 0.3.0
  commits them. Each grant now stores its kernel inode and lock owner as one ID, and an unlock of the whole file by that owner ends it. The helper keeps the
  unlocks that precede the restart. The call still gives `ENOTCONN`, and earlier writes stay guarded. A partial unlock ends nothing, nor does one of a grant that
  several owners shared (`test_shell_saves_after_its_unlock_of_a_lost_lock`, `test_only_the_unlock_by_its_owner_ends_a_lost_lock`).
  **Limit after a cold restart:** the descriptor belongs to the aborted connection, so the kernel fails that unlock by itself, and keeps no lock of its own. `flock -u 9; echo >file`
  must succeed and `echo >file` alone must fail, yet both send the same requests and have the same descriptors in `/proc`. Close the descriptor.
  The guard stays, because it leaves a draft and the older fault replaced a commit.

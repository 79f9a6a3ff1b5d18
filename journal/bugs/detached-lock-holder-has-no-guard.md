# A background job loses the guard of its inherited lock when its launcher exits

**Found by** a model that tested the system without having written it. Release 0.3.0 loses the update too.

**Symptom.** After `exec 9>>lock; flock 9; job &`, the launcher exited, and the job kept the lock. Its mount was paused for over 20 s, and its save then replaced the
next holder's update. So does its close after an unlock.

**Cause.** A [holder](lost-lock-commits-guarded-file.md) is found by the caller's present ancestors, and the job has a new parent.

**Failed attempt.** A build also counted each process that had started after the grant and had a descriptor of the lock file. That fixed both cases. But a waiter has
such a descriptor too, and `/proc` shows no lock of a FUSE file. A waiter that had opened its output before it got the lock then failed with `ESTALE`
(`test_lock_does_not_guard_the_files_of_a_waiter`).

**Not built.** To adopt the launcher's children at its exit needs a scan of all processes at each holder's exit, and their start times, which a FLUSH must not read. To
count descriptors only while the lock file has one handle would fail beside each local waiter, and scan the descriptors of every opener for as long as a daemon has a lock.

**Fix for the unlock.** An unlock names its caller, who must have the lock. If that process started after the grant, the changed files that its thread opened now depend on the lock
(`test_lock_guards_the_files_of_a_job_whose_launcher_has_exited`).

**Limit: equal requests,** if the host loses the lock or a helper such as `flock -u` unlocks. In both programs a launcher opens and locks the lock file, forks and exits, so its close sends a
FLUSH. The child writes `counter` and closes it after another host has locked and saved.

| Child | Needs |
|---|---|
| A job that increments the counter under the inherited lock | `ESTALE` |
| A daemon that has inherited the descriptor by accident, and saves a status that it has not derived from the file | Success, as the last commit (promise 4) |

The child sends no request for the lock file in either. Take the lock in the job, or let the launcher wait. `test_lost_lock_guards_the_files_of_a_job_whose_launcher_has_exited` is an expected failure.

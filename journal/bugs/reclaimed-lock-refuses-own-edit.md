# A reclaimed lock refuses the edit of its own holder (fixed)

**Found by** a language model that tested the system without having written it, by reading `target_locks.cc`.

**Symptom.** A process holds `flock` on a file through a recovery. Each edit of that file that it starts afterwards fails with "another process has a write lock", also after the 20 s without new locks.
The file is unchanged, and the save is dropped. After a plain restart of etcd the edit succeeds.

**Cause.** `TargetLocks::make_condition` takes each lock key that is newer than the caller's `grant_sequence` for another holder's. `reclaim_locks` creates a new key, and the grant keeps its old sequence.

**Fix.** If the caller has the present grant, and the file's only write lock is a key that this host has reclaimed, the commit accepts that key. It costs one read in that case.

**Test.** `test_holder_of_a_reclaimed_lock_edits_its_file` in `test_edits_beside_rollbacks.py`.

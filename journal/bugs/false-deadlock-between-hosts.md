# `F_SETLKW` gives `EDEADLK` with no cycle of processes

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** On each of two hosts, one process holds a read lock and waits for nothing, and another holds a read lock
and waits for a write lock on a different range. One waiter gets `EDEADLK`.

**Cause.** The keys in etcd belong to hosts, so the check takes all processes of a host for one owner.

**Fix.** None. By default a lock [covers the whole file](range-lock-file-loses-update.md) for other hosts, so those two
waiters do block each other, and the error is right. It is false with `mount.exact_lock_ranges`. A fix needs the waiting
owner's own ranges in its key.

With that setting a true cycle also goes unreported if each host holds a write range and waits for a read range, since only a wait
for a write lock has a key.

**Both ended** with the removal of that setting in 0.5.0, and their two tests with them. Only SQLite's bytes are still exact between hosts, and SQLite does not call `F_SETLKW`.

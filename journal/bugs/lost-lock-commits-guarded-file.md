# A lock file did not cover the file that it guards

**Found by.** The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

**Symptom.** A process takes a lock file and edits a data file. If it unlocks before it closes the data file, or its
host loses the lock after 20 s without etcd, the next holder reads the old data. The late commit then replaced that
holder's update, with no error.

**Cause.** The flush of an unlock and the fencing key apply to the locked file alone. No call tells the mount which
other files a lock guards.

**Fix.** A lock guards a file that two of its holders write. `GuardLockTable` notes the exclusive locks under which a
file is opened, and the commit stores them with the etcd revision of each grant. A commit or a rename gives `ESTALE` if the head is
from a later grant. So does a commit whose base lacks an earlier holder's commit that followed its own grant. Holders that
close before they unlock meet neither condition. A lock is identified by its directory and name, because `filelock` removes its file.

**Cost.** A commit of a file that was opened under such a lock takes five etcd requests in place of one, by reading; the time was not
measured. While a host holds such a lock, each writable open and rename reads the ancestors of its caller in `/proc`.

**Mistakes.** A model that tested the first version found three. The name alone made a job that still had a removed HDF5 file open
look like an earlier holder. A worker thread's `flock` guarded nothing. And a lock guarded the files of all threads and children,
so a background save could get `ESTALE`; it now guards those of the locking thread, and of processes started under it.

**Limit: equal requests,** for files that a pool of older threads or processes opens. Thread 1 locks the lock file. Thread 2, which existed before, opens and writes a file. The lock
ends, another host locks and saves that file, and thread 2 closes it.

| Program | Needs |
|---|---|
| Thread 2 is a pool worker that increments a counter for thread 1 (`test_lock_guards_a_file_that_a_pool_opens`) | `ESTALE` |
| Thread 2 saves a checkpoint in the background, while thread 1 locks for a log (`test_lock_guards_the_files_of_its_own_thread_alone`) | Success, as the last commit (promise 4) |

The threads talk through memory, which the mount does not see. A prototype in which every lock of a host guarded every file passed the first test, and refused two correct programs. One that refused
all commits of a host with a lost lock failed unrelated processes, and by reasoning loses the output of each that exits without a close. Without any check of lock files, 15 tests lose an update silently.
Lock the data file itself, or save with `sparsefs edit`, which refuses a moved head.

**Rejected.** These guess from one holder alone. They were worked through, and not built.

| Rule for files that the holder opens for writing | Harm |
|---|---|
| The unlock flushes them | A job that logs under a lock publishes half of a checkpoint edit |
| Their commits need the lock's key | After one long pause, a job that holds a lock for its lifetime can never save again |
| Their commits need their base | Misses a rewrite, a rename, and a next holder that commits last. The same rule gave [`ESTALE` to readers of LMDB](lmdb-reader-makes-other-commits-stale.md) |

**Tests.** `tests/integration/semantics/test_guarded_files.py`. `test_lock_guards_a_file_that_a_pool_opens` and
`test_lost_lock_guards_a_file_that_a_pool_opens` are expected failures.

# An OFD lock outlived the last close of its descriptor

**Found by** test generic/478 of xfstests.

**Symptom.** Just after the `close`, `F_OFD_GETLK` reported the lock in nearly every round, and `F_OFD_SETLK` gave `EAGAIN` in a few.

**Cause.** The lock ends at the RELEASE, which follows the return of `close`. A query did not wait for it. A request did, but the RELEASE forgot that the handle was closed before it
detached the locks, and a request in between took the holder for a living one.

**Fix.** The handle counts as closed until its locks are detached. A query waits up to 250 ms for a lock that has survived the close by its own process, which only an OFD lock does.

**Rejected,** by reading. Waiting for every closed handle would delay each query of a POSIX lock after a forked child has exited, and LMDB sends one for each of its readers.

**Cost.** A query takes 250 ms to report an OFD lock whose holder has closed a duplicate. A query on another host can still see the lock for a moment.

**Test.** `test_lock_of_an_open_file_description_ends_with_its_last_close`.

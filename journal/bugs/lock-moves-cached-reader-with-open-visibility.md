# Another process's lock changed the revision under a reader

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With `visibility=open`, a process read half of a cached checkpoint. Another one got `flock` after a remote
save, and the reader's second half came from the new revision.

**Cause.** A read from the page cache sends no request, so the reader's handle counted as unused.

**Fix.** If the file may have cached pages, a handle that reads through the page cache and has never locked counts as
used, unless the locking process opened it.

**Rejected.** Counting the locking process's own handles too: a job that opens a reader and a writer, and then locks
each in turn, would get `ESTALE`. So its own cached reader still moves with its lock.

**Cost.** `ESTALE` also if the other process has opened the file and read nothing.

**Test.** `test_lock_never_moves_a_reader_of_cached_pages_with_visibility_open`.

**Limit: equal requests.** A process opens a reader and a writer of a cached file, another host commits, and the process locks through the writer. If it has read half of the file from the page
cache, the lock must give `ESTALE`. If it has read nothing and means to read under the lock, the lock must move both handles. That read sends no request. Lock before reading.
`test_lock_never_moves_a_reader_of_its_own_process_with_visibility_open` is an expected failure.

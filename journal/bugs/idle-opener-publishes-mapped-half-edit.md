# An idle `O_RDWR` open and close commits another process's stores

**Open.** Found by a model that tested release 0.3.0 without having written it.

**Symptom.** A process is halfway through an edit of a synced checkpoint through a mapping. Another opens the file `O_RDWR` and closes it.
That commits the half edit, which stays the head if the writer is killed.

**Cause.** The close writes the pages back, and any `O_RDWR` handle may have dirtied them.

**Rejected.** Ignoring the close of a handle that has read no page. The mount sees neither an `mmap` nor a store to a page that another
handle has cached, so that close could succeed without its own process's stores. `commit=fsync` avoids the fault.

**Test.** `test_close_by_an_idle_opener_does_not_publish_the_stores_of_another_process`, an expected failure.

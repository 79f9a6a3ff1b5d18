# Two connections of one process lost another host's rows

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With `visibility=open` and a rollback journal, an older connection began a write while a newer one of its
process had a query running. The commit succeeded, and dropped a row of another host.

**Cause.** Record locks belong to the process, so SQLite made no lock call before the older connection read its old
revision. Its next lock call moved it to the head, and it wrote the pages that it had read.

**Fix.** A lock call does not move a handle that has been used if its owner already holds a lock through another kernel
inode. It gives `ESTALE`, as under the default policy.

**Cost.** That transaction gets `SQLITE_IOERR`, and succeeds once the other query has ended. A query of the older
connection in that interval still reads its older revision, because the mount gets no lock call.

**Test.** `test_connection_that_has_read_an_old_revision_under_a_shared_lock_cannot_write`.

**Limit: equal requests.** SQLite counts its process's locks in memory, so the older connection sends only reads. A plain reader that the process opened at the same time sends the same reads, and
must keep its revision, or it would mix two. A prototype that shared one revision while a file had an `O_RDWR` handle broke 21 tests, and gave SQLite a new I/O error. Use one connection in each process.
`test_older_connection_reads_the_head_beside_a_query_of_its_process` is an expected failure.

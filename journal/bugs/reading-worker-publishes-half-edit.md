# A worker that only read committed its parent's edit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** In the middle of an edit, a job forked workers that opened the file `O_RDWR` to read it, as `numpy.memmap`
does. A worker's exit committed the half edit, and its death abandoned it.

**Cause.** A process counted as an opener for every handle of the file, so also at the close of the changed handle that
it had inherited.

**Fix.** At a close, it counts as an opener only of the handles that it opened.

**Limit.** If the parent edits through a mapping, any `O_RDWR` handle may have the stores, and its opener's close
commits them if it has mapped the file too (the `mmap` case of `test_worker_that_only_reads_does_not_commit_the_stores_of_its_parent`, an expected failure).
Writeback [does not name the process](killed-worker-stores-to-cached-pages.md) that stored.

**Test.** `test_worker_that_only_reads_neither_commits_nor_fails_the_edit_of_its_parent`.

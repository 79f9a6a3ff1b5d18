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

A parent maps a synced file and reads a page. Its forked worker opens the file `O_RDWR`, maps it, reads that page, closes it and exits.

- In the first program the worker has first stored a whole edit to the inherited mapping, and its close must commit it, by the first promise
  (`test_worker_that_maps_the_file_again_commits_its_stores_to_an_inherited_mapping`).
- In the second the parent has stored the same bytes as half of an edit, and is killed after the worker's exit. The head must not have them.

A store to a cached page sends no request, and writeback names the parent's handle in both. If the store instead follows the worker's read, it names the worker's handle
in both. Open the file read-only (`mode="r"`), or run the job under `sparsefs edit`.

**Test.** `test_worker_that_only_reads_neither_commits_nor_fails_the_edit_of_its_parent`.

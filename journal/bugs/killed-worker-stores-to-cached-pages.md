# A killed worker's stores to pages that its parent had read are published

**A limit.** Found by a model that [reviewed the losses called unfixable](../unfixable-losses.md). It was a stated limit of 0.3.0.

**Symptom.** A parent mapped and read a synced file. Its forked worker stored half an edit and was killed. The parent's `close` committed that half.

**Cause.** A store to a cached page sends no request, and writeback names no process.

**Attempt, not merged.** The kernel's tracepoint `writeback_dirty_folio` fires in the process that dirties a clean page, and names the device, the inode and
the page. A prototype read it through perf, and counted the death of a process with uncommitted stores. On Linux 7.3 that passed the test below, that of the
[second mapping](second-mapping-holds-back-exited-stores.md), and `test_killed_synchronous_handle_that_was_mapped_twice_leaves_a_draft`.

It needs root with CAP_SYS_ADMIN, a thread, and a descriptor and 132 KiB for each CPU, and every page that is dirtied on the host passes its filter. It is also
incomplete: a store to a page that is already dirty has no record, and a full buffer or a handover loses records.

**No fix covers `SIGTERM`.** Leaving `with Pool()` sends it to workers that have finished, and a parent that then closes without `msync` saves correctly
(`test_stores_of_a_finished_worker_that_its_pool_terminates_are_committed`). An unfinished worker makes the same calls.

**Nor does any rule on requests cover `SIGKILL`.** A parent maps and reads a synced file, forks a worker that is killed, and closes the file.

- In the first program the parent has stored its whole edit before the kill, and the worker was idle. The `close` must commit
  (`test_parent_commits_the_stores_that_preceded_the_kill_of_an_idle_worker`).
- In the second the worker has stored the same bytes as half of an edit. The `close` must not commit.

The writeback at the worker's death and both closes are equal. If the parent stores to that page first in both programs, the trace is equal too. Under `sparsefs edit`, a
parent that exits with an error after its worker's death changes nothing.

**Rejected.** Counting the death of any holder fails a parent that stores beside a pool of readers
(`test_killed_worker_without_unsynced_stores_does_not_fail_its_parent`).

**Test.** `test_killed_worker_keeps_a_synced_head_whose_pages_its_parent_read`, an expected failure with the default policy.

# A later, idle mapping delays the commit of another process's stores

**A limit.** Found by a model that tested release 0.3.0 without having written it.

**Symptom.** A writer maps a file and closes its descriptor. A reader then maps it through `O_RDWR`. The writer stores and exits with no
`msync`. Nothing is committed while the reader lives, and its death makes the complete edit a draft.

**Cause.** The kernel's writeback names the handle that was mapped last, so the release of the writer's handle finds no change of its own.

**No rule is exact.** A maps a synced file and closes its descriptor. B then maps the file, and reads a page. A exits, and B is killed.

- In the first program A has stored a whole edit to that page, which must become the head.
- In the second B has stored the same bytes as half of an edit, which must not
  (`test_exit_of_an_earlier_idle_mapper_does_not_publish_the_edit_of_a_job_that_is_then_killed`).

The store sends no request, and the writeback at A's exit names B's handle in both. A prototype that committed at the release of any handle that may be mapped published
B's half edit. Call `msync`, or run the edit under `sparsefs edit`.

Two other sources of evidence were examined, and not built. A page read names the handle that faulted, but the exiting process may only have
loaded the pages to which the other then stores. The survivor's `smaps` and `pagemap` do not show its stores either: writeback has cleaned
its page table before the request arrives, and it may have unmapped that range. Both would trade this draft for a torn head.

**Tests.** `test_stores_after_a_close_are_committed_at_the_exit_beside_a_later_idle_mapping` and
`test_stores_of_an_exited_process_survive_the_kill_of_a_later_idle_mapper`, which are expected failures.

# A rename published the unsynced stores of a second thread

**Found by** a model that tested the fixes of this release without having written them.

**Symptom.** With `commit=fsync`, a job with an idle child stored half an edit from a second thread, and closed the file. `mv` committed that edit.

**Cause.** A page fault by any thread but the opening one counted as that of an inheritor, and the file then counted as open.

The [rule for idle inheritors](inherited-descriptor-publishes-interrupted-save.md) had the opposite fault, which release 0.3.0 does not have. If
the opening thread made the faults, a rename or a writable open discarded the edit beside a worker that was storing to those pages.

**Fix.** The process of a page fault holds the file only while `/proc` shows its descriptor or mapping. If no known process holds it, the mount
looks for a shared writable mapping in every process that has started since the open. `fork` copies no page table of such a mapping, so
a resident page in `smaps` shows that the inheritor itself has used it.

**Failed attempts.** The first half alone extended the second fault to threads, and was undone.

Another attempt let a writable open discard nothing if its process held an inherited descriptor or mapping, or had used the file and had an inheritor. A model that
tested it let a job catch an exception beside an idle pool. After a reopen by the job or a worker, the next `fsync` or rename published half an edit. It was undone too.

**Rejected.** Counting every inherited mapping. A job that ends by an exception beside an idle pool would then publish half an edit. So would
one that catches the exception, if the rule applied only after the opener's end. A fork after the last write proves no intent either: a data loader forks between two steps of an edit.

**Cost.** One read of each process's start time, in a call that would otherwise discard the changes.

**Open.** A worker that has not yet touched its mapping equals an idle one, and so does one whose pages were all dropped. A rename or a writable open then makes a
draft, the rename gives `EIO`, and the worker gets `SIGBUS`. The rule stays, because the older fault was silent. A worker that has only read the mapping counts as a user, so a rename beside it publishes.

**Why that is a limit.** `fork` and a store to a cached page send no request. A parent that closes its half edit after an exception, beside an idle child, and one that hands a finished
part to a child that has yet to store, have sent the same requests when the rename arrives. Their page tables are equal too until the child's first access, and a read looks like a
store to a page that is mapped. One of the two must get the wrong result. Remedy: `msync` or `fsync` before the parent's close, or `sparsefs edit`.

**Tests.** `test_rename_does_not_publish_the_unsynced_stores_of_a_second_thread`, `test_call_keeps_the_stores_of_an_inheritor_that_uses_its_mapping`,
`test_unused_mapping_of_an_inheritor_does_not_publish_an_interrupted_save` and `test_job_with_an_idle_child_does_not_sync_its_own_interrupted_edit`.
Expected failures: `test_mapping_that_an_inheritor_has_only_read_does_not_publish_an_interrupted_save`,
`test_rename_keeps_the_stores_that_a_living_inheritor_has_mapped`, `test_open_by_the_job_keeps_the_stores_beside_an_unused_mapping` and
`test_open_by_an_inheritor_keeps_the_stores_of_its_parent`.

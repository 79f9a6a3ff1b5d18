# A killed process's stores after its `close` were committed over a checkpoint

**Found by** a model that [reviewed the losses called unfixable](../unfixable-losses.md). It was a stated rule of 0.3.0.

**Symptom.** A job mapped a synced file, closed the descriptor, stored half an edit and was killed. That half became the head, and the next `sync` succeeded.

**Cause.** The death sends no FLUSH, and RELEASE names no process.

**Fix.** An exit writes its mappings back. If the opener of the file's only writable handle has closed it, and is being killed when a page arrives, an
overwrite of a synced base is abandoned. Any other change is still committed at the RELEASE.

**Rejected.** Asking at the RELEASE how the last closer has ended. That would blame a reader, and a job that is killed just after its `munmap`.

**Cost.** One read of `/proc` for each writeback of such a handle. A program that relies on its unsynced stores to survive its crash needs `commit=always`. Before Linux 6.16 `munmap` only queues the writeback, so a
kill before that has arrived counts too.

**The limit.** These still commit:

- `SIGTERM`, because a pool's finished worker may keep such a mapping (`test_stores_after_the_close_of_a_terminated_process_keep_a_synced_head`, an expected failure).
- A death beside another `O_RDWR` handle, and that of an inheritor. Either may only have read the pages. An `O_WRONLY` handle without changes cannot be mapped, so it
  no longer counts, and the discard revokes it (`test_stores_after_the_close_of_a_killed_process_keep_a_synced_head_beside_a_writable_handle`).
- A death while another process has a writable mapping. A model that tested the first version showed that an idle parent's death abandoned its worker's stores
  (`test_killed_parent_without_a_descriptor_does_not_abandon_the_stores_of_its_worker`).
- A death after all pages were written back, and before Linux 6.16 one that is reaped before its first page arrives
  (`test_stores_after_the_close_of_a_killed_process_keep_a_synced_head_after_their_writeback`, an expected failure).

In each pair the mount gets the same requests and the same signal. P has mapped a synced file and closed its descriptor.

| Case | Needs the stores | Needs the old bytes |
|---|---|---|
| `SIGTERM` | P stores its last row, and its pool ends it (`test_stores_of_a_finished_worker_without_a_descriptor_survive_its_termination`) | P stores the same row as the first of ten, and is preempted |
| Another mapper Q, which has read the page | Q stores its whole edit and exits later. P is idle, and is killed | P stores half of an edit to that cached page and is killed. Q is idle |
| No dirty page | P stores its whole edit, which is written back. It calls `munmap`, and is killed before the mount gets to the RELEASE | P stores half of an edit, which is written back, and is killed. Its exit unmaps the file |

A prototype that took every killed opener for the author protected all three, and made a draft of the finished worker's stores. Run the job under `sparsefs edit`.

**Open.** A model that checked these pairs found none for an `O_RDWR` handle whose process has no mapping. The search for mappers would tell that case apart, and was not tried
(`test_killed_mapped_edit_keeps_a_synced_head_beside_an_opener_without_a_mapping`, an expected failure).

**Tests.** `test_stores_after_the_close_of_a_killed_process_keep_a_synced_head` and `test_killed_reader_without_a_descriptor_does_not_fail_an_edit`.

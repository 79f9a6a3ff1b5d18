# A killed holder of a range lock committed half an edit

**Found by** a model that [reviewed the losses called unfixable](../unfixable-losses.md). It was a stated rule of 0.3.0.

**Symptom.** A job locked its shard of a synced file with `lockf`, wrote half of it and was killed. That half became the head.

**Cause.** Every lock on part of a file was taken for that of SQLite, whose next holder must find the writes.

**Fix.** Only locks on SQLite's 512 bytes at 1 GiB, or on a `-shm` file, have that meaning. After any other range lock, the killed process's own overwrite of a
synced base is abandoned. All other changes are still committed at once.

**Rejected.** Treating such a lock like one on the whole file. A holder that had synced its record and was then killed would fail the holders of other records.

**Stores to a mapping.** Counting every pending store was undone: a language model that tested it showed that a killed reader then failed a living editor
(`test_killed_reader_of_a_mapped_range_fails_no_other_holder`). They now count if the killed process had the only writable handle and the only mapping, so that they
are certainly its own (`test_killed_mapped_edit_under_a_range_lock_keeps_a_synced_head`). A process that had finished its stores without `msync` loses them to a
draft too, as it does without the lock.

**The limit.** They are still committed in two cases. In each pair the mount gets the same requests and the same signal.

| Case | Needs the stores | Needs the old bytes |
|---|---|---|
| `SIGTERM` | A pool's worker locks its range, stores its last row, and is ended by the pool (`test_stores_under_a_range_lock_of_a_worker_that_its_pool_terminates_are_committed`) | A job locks that range, stores the same row as the first of ten, and is preempted |
| Another mapper | A and B each lock a range and map the file, and B reads the page that has both ranges. B stores its whole record, the idle A is killed, and B closes | A stores half of its record to that cached page instead, and is killed |

Writeback carries the whole page and names no process. Run the job under `sparsefs edit`.

**Idle handles.** Any other writable handle disabled the protection too, as a model that checked these pairs showed. One that has no change and cannot have stored no longer does, by the test
that already kept its close from committing another's stores (`test_killed_mapped_edit_keeps_a_synced_head_beside_an_opener_without_a_mapping`).

**Cost.** A database that locks records and repairs a killed writer's unsynced changes itself now finds its last commit. Its surviving processes get `EIO`
until they reopen the file. `commit=always` restores the old rule.

**Tests.** `test_killed_edit_under_a_range_lock_is_committed_unless_the_base_is_synced` and
`test_killed_holder_of_a_range_without_unsynced_writes_fails_no_other_holder`.

**The checker** still had the old rule, and reported four such drafts in its long runs. It now kills holders of both kinds of range, and expects
a commit only under SQLite's.

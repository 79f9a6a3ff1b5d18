# SIGTERM dropped the drafts of more than 1,024 files

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With 2,000 edited files open on a healthy cluster, the mount exited early, and hundreds had no draft.

**Cause.** The queue of drafts had a limit of 1,024, and the stop discards all files at once.

**Fix.** The limit is gone. Each entry holds staging space and has a timeout, which bound the queue.

**Rejected.** Waiting for room: the discard holds a mutex that the barrier needs.

**Test.** `test_sigterm_saves_a_draft_of_each_of_many_files`.

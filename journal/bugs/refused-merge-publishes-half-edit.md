# A refused merge published half of another user's edit (fixed)

**Found by** a language model that tested release 0.5.0. A user who could only read `model` ran `sparsefs merge own model`. It failed, and committed the unfinished writes of a running job.

**Cause.** The merge flushed its clones before it checked their origins, and needed only read permission for that.

**Fix.** It checks the origins first. An edit or merge flushes only files that its user owns or may write, and fails if another has changes.

**Cost.** One more read for each clone.

**Test.** `test_refused_merge_commits_no_write_of_a_running_job`.

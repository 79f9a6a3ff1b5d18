# A killed io_uring writer commits half an edit

A known limit of 0.3.0, reproduced by a model that had not written the release.

**Symptom.** A job whose file only a ring held was killed and reaped, and its half edit became the head. That needs a
handover before the kill, or `O_DIRECT`, which the documents did not name.

**Cause.** The ring sends no FLUSH, so the mount must watch the process. It picks such writers by thread names and
flags, and a handover drops the watches.

**Open.** No fix has been attempted. One would watch every writer through a handle whose opener has closed it, and hand
the watches over.

**Test.** `test_death_of_a_writer_whose_file_only_a_ring_holds_commits_no_checkpoint_edit`, an expected failure.

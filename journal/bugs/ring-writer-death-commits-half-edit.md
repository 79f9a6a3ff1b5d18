# A killed io_uring writer commits half an edit

A known limit of 0.3.0, reproduced by a model that had not written the release.

**Symptom.** A job whose file only a ring held was killed and reaped, and its half edit became the head. That needs a
handover before the kill, or `O_DIRECT`, which the documents did not name.

**Cause.** The ring sends no FLUSH, so the mount must watch the process. It picks such writers by thread names and
flags, and a handover drops the watches.

**Fix.** Each file watches every process that has written to it, with a pidfd, until that process closes it. One that has ended
without a FLUSH was killed, unless its status shows an exit. After a handover the new mount watches the same processes. The guess from
names and flags is gone, and so is the limit of 1,024 watches.

**Cost.** A pidfd for each writer of each open file. The status of a reaped process is unknown before Linux 6.15, and if it ends during
a handover. A ring's writer that exits normally then, with an unflushed checkpoint edit, leaves a draft.

**Test.** `test_death_of_a_writer_whose_file_only_a_ring_holds_commits_no_checkpoint_edit`.

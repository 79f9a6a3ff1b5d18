# `git rebase` sees local changes that do not exist (open)

**Found by** a model that tested ordinary programs. Release 0.3.0 has it too.

**Symptom.** With 30 ms of store latency, 6 of 30 rebases of a clean work tree stopped, and 7 of 30 on 0.3.0. None did without the latency, or with
`core.trustctime=false`. No data is lost.

**Cause.** git records an `fstat` from before the close, and the commit gives the file its own time as the ctime.

**Why it stays.** No fix was built. The commit could store the time of the last write. But other hosts see the change only at the commit, so an
incremental backup that ran there between the two would skip the file for good. A ctime for the writer's host alone
[changes later with no call](ctime-changes-after-fsync.md).

**Test.** `test_close_keeps_the_ctime_that_the_writer_saw`, an expected failure.

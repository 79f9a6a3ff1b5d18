# The discard of a replaced file is not reported

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Another host replaces an open file by a rename. The job then writes, and the commit of its exit fails in a
store outage. `sync` on the job's host succeeds, and there is no draft.

**Cause.** The commit would have gone to the replacement, but the discard is recorded for the removed inode.

**Fix.** After a failed or unsynced close, the mount asks etcd whether the inode still exists. If not, the entry moves to the file that has
its name. It asks once, before the draft's upload, so that a later save by a restarted job gets no error. If etcd does not answer, the next
lookup of that name asks.

**Cost.** One read of etcd for each such discard. After an outage of etcd, a replacement that followed the discard gets the one `EIO` too.

**After a crash or a restart,** the entry stayed on the removed inode. The discard log now has the name and the time of a change, which a file that is being written
renews once a second. The next process moves the entry if the replacement's ctime is not later than that time. Without this condition, a job that was restarted
on another host and saved by a rename would get one `EIO` on the recovered host. It costs a clock read for each write, and a line of the log each second for each such file.

**Open.** Nothing is reported if the replacement follows the last logged change: within the last second of writes, or before stores to a mapping that were never written back.
Nor is it if the replacement has been changed since. An exact time would need a write to the log for each `write`, and a later one would fail the restarted job.
If the other host's clock is behind, a replacement within that difference after the change gives one needless `EIO`.

**Why that is a limit.** Promise 5 allows a crash to lose unsynced writes, the file is at a complete revision, and each call on the writer's own descriptor fails. What is missing is an error for another process. A
store sends no request before its writeback, so the log is equal whether the last store preceded the replacement or followed it. In the first case the replacement may be a restarted job's save, which must
get no error. Remedy: check the writer's own `fsync` or `close`.

**Tests.** `test_discard_of_a_file_that_another_host_had_replaced_is_reported`, `test_discard_is_not_reported_for_a_later_replacement`,
`test_crash_is_not_reported_for_an_unrelated_replacement` and `test_crash_beside_a_file_that_another_host_had_replaced_is_reported`, whose last case is an expected failure.
So are `test_crash_is_reported_for_a_replacement_that_has_changed_since` and `test_crash_is_reported_for_stores_that_followed_a_replacement`.

# The discard of a replaced file is not reported

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Another host replaces an open file by a rename. The job then writes, and the commit of its exit fails in a
store outage. `sync` on the job's host succeeds, and there is no draft.

**Cause.** The commit would have gone to the replacement, but the discard is recorded for the removed inode.

**Fix.** After a failed or unsynced close, the mount asks etcd whether the inode still exists. If not, the entry moves to the file that has
its name. It asks once, before the draft's upload, so that a later save by a restarted job gets no error. If etcd does not answer, the next
lookup of that name asks.

**Cost.** One read of etcd for each such discard. After an outage of etcd, a replacement that followed the discard gets the one `EIO` too.

**Limit.** A crash of the mount, or a restart before etcd answers, leaves the entry on the removed inode (`test_crash_beside_a_file_that_another_host_had_replaced_is_reported`, an expected failure).

**Options after a crash, from reading; none was built.** With the name in the discard log, the next mount could move the entry. But it cannot tell
whether the replacement preceded the crash. After a host's failure, the job usually restarts elsewhere and saves by a rename, and the
recovered host would then fail one `fsync` or rename of that correct file. Comparing the replacement's ctime with the time of the first write
would avoid most of those errors, but depends on the clocks of two hosts, and misses a replacement between that write and the crash.

**Tests.** `test_discard_of_a_file_that_another_host_had_replaced_is_reported`, `test_discard_is_not_reported_for_a_later_replacement`.

# After a stop of the mount, a surviving job's `fsync` did not report its worker's discarded writes

**Found by** a model that traced an unreliable test. Release 0.3.0 has the loss too.

**Symptom.** A worker's edit of a synced file became a draft at a cold restart. Its parent then opened the file, wrote a header and called `fsync`, which succeeded.
After a crash it gives `EIO`. Also, `test_signal_during_writeback_and_invalidation_leaves_nothing_blocked[SIGTERM]` failed in 2 of 65 runs on shared CPUs, with `EIO` from a `close`.

**Cause.** A stop recorded its discards with the time of the last kill, usually 0, so every process counted as a restarted job. If the next start also found the record of a
mapping, it merged that in with the present time, and the test's `close` failed as after a kill.

**Fix.** A stop records its own time. As after a crash, an `fsync`, rename or link reports its discards, and no `close` does.

**Mistake.** The first version also cancelled the `close` error of a kill that preceded the stop, as a model that tested it showed
(`test_close_reports_a_kill_whose_changes_a_stop_has_discarded`).

Another model tested that amendment in about 900 cases and found no regression. If the stop meets a stalled commit of a killed writer's changes, the stop counts as the cause
of their discard: the next `fsync` or rename reports it, and a `close` does not.

**Cost.** As after a kill, a process that outlives a cold restart gets one `EIO` from its next `fsync`, rename or link of such a file, unless that was truncated to 0. This also hits
correct jobs: a supervisor that renames the file after a complete rerun (`test_supervisor_renames_a_file_that_a_rerun_has_completed_after_a_stop`, an expected failure), a
process that repeats its save after `ENOTCONN` (`test_job_repeats_its_save_in_place_after_a_stop`), and with `commit=fsync` the first statement of SQLite after it reconnects
(`test_sqlite_reconnects_after_a_stop_with_commit_fsync`); both are expected failures too. The fix stays, since the old fault confirmed an incomplete file.

**An older false error.** A writable mapping that lives through a stop counts as changed, even if it was synced, since the mount cannot see its later stores
(`test_stop_beside_a_synced_mapping_fails_no_later_fsync`, an expected failure). Release 0.3.0 reported neither that nor a real loss.

**Tests.** `test_fsync_of_a_job_that_outlives_a_stop_reports_the_discarded_writes_of_its_worker`, and the test above, which is unchanged.

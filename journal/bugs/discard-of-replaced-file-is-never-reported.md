# The discard of a replaced file is not reported

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Another host replaces an open file by a rename. The job then writes, and the commit of its exit fails in a
store outage. `sync` on the job's host succeeds, and there is no draft.

**Cause.** The commit would have gone to the replacement, but the discard is recorded for the removed inode.

**Fix.** **Open; no fix was built.** An entry that follows the name would also fail the calls on a file that a restarted
job saved on another host after the discard. The mount learns of neither replacement before the discard.

**Test.** `test_discard_of_a_file_that_another_host_had_replaced_is_reported`, expected to fail.

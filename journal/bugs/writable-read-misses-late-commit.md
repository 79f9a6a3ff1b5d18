# A holder that reads through `O_RDWR` drops a late commit (open)

**Found by** a model that tested the system without having written it. Release 0.3.0 loses the update too.

**Symptom.** The next holder of a lock file reads the data file through `O_RDWR`, and closes it. The former holder, which has unlocked before its close or lost the
lock, then saves. The next holder saves by another open or a rename, and drops that update with no error.

**Cause.** A grant [notes the commit](reader-loses-update-under-lock-file.md) only of a read-only open.

**Failed attempt.** A build that also noted it for each `O_RDWR` open passed the test below. But such an open may only write, and a job that edits a file and later
rewrites it without reading got `ESTALE`: `test_holders_of_two_files_with_one_name_write_in_turn` failed. Reads from the page cache send no request, so the mount cannot tell the two apart.

**Test.** `test_next_holder_that_has_read_through_a_writable_open_keeps_a_late_commit`, an expected failure.

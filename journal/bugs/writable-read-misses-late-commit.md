# A holder that read through `O_RDWR` dropped a late commit

**Found by** a model that tested the system without having written it. Release 0.3.0 loses the update too.

**Symptom.** The next holder of a lock file reads the data file through `O_RDWR`, and closes it. The former holder, which has unlocked before its close or lost the
lock, then saves. The next holder saves by another open or a rename, and drops that update with no error.

**Cause.** A grant [notes the commit](reader-loses-update-under-lock-file.md) only of a read-only open.

**Failed attempt.** A build that also noted it for each `O_RDWR` open passed the test below. But such an open may only write, and a job that edits a file and later
rewrites it without reading got `ESTALE`: `test_holders_of_two_files_with_one_name_write_in_turn` failed.

**Wrong guess.** That the mount cannot tell the two apart, because cached reads send no request. A writable handle bypasses the page cache, so its reads do.

**Fix.** The close of an `O_RDWR` handle that has used the file and changed nothing counts like a read-only open. A rename over the file also counts such a handle that is still open.

**Limit.** A read of cached pages through a mapping, or through an `O_SYNC` handle, sends no request. That holder equals one that opens the file, reads nothing and saves a new one, which must succeed.

**Tests.** `test_next_holder_that_has_read_through_a_writable_open_keeps_a_late_commit` and `test_next_holder_that_keeps_its_writable_reader_open_keeps_a_late_commit`.

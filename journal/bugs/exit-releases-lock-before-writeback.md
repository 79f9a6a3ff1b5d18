# An exit released a lock before its stores were committed

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** On Linux 6.12, a job held a lock file, stored to a mapping whose descriptor it had closed, and exited.
Another job had queued many pages for writeback. The next holder read the old value, and an update was lost.

**Cause.** Before Linux 6.16 an exit only queues the writeback, and the lock file's FLUSH overtakes it. The mount closed
the process's mapped files first only if it had already seen a writeback. The same mistake had a second form on every
kernel: after `munmap`, the commit runs in the background, and an exit did not wait for it.

**Fix.** The exit writes back and closes each of its handles that can be mapped for writing while the file has cached
pages. Its write locks then wait for the mount's background commits, as those of a killed process do.

**Cost.** An exit that holds a write lock can release it later, by the time of an unrelated background commit.

**Mistake.** The first version waited for every background commit of the mount. A model that tested it found that `flock
-n` then failed for as long as an unrelated upload ran. The release now waits only for files whose commit began under
the lock: `test_exit_releases_its_lock_beside_an_earlier_commit_of_another_file`.

**Second mistake.** It also closed a handle that had brought no store, which published the edit of a worker that shared
it. The close now follows only a writeback:
`test_exit_of_a_holder_does_not_publish_an_edit_through_a_handle_that_it_has_closed`.

**Test.** `test_exit_keeps_its_lock_until_its_queued_stores_are_committed`, in a guest, and
`test_exit_keeps_its_lock_until_the_stores_of_an_unmapped_file_are_committed`.

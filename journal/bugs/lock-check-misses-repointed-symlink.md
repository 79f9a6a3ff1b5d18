# The path of a lock file was stale after the lock call

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A holder pointed the symlink `latest` to the next directory, and unlocked `latest/lock`. The waiter's check
that the path still led to its file passed, so two hosts held the lock.

**Cause.** A grant expired the cached names of the file and of its directory, but not those further up the path.

**Fix.** A grant expires every cached name of the mount.

**Cost.** On a host that takes locks many times a second, `stat` mostly reads its path from etcd. Not measured.

**Test.** `test_path_is_current_after_a_lock_whose_previous_holder_changed_a_symlink`.

# A root that the mount's user may not search failed every close

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A service user mounted another user's directory of mode 0700. If a thread other than the closer had
written, `close` gave `EIO`, and an exit left only a draft. The mount gave no warning.

**Cause.** The helper reaches a file through an alias in the root, and the kernel checks the helper's permission there.
It offers an unprivileged process no other way to that file.

**Fix.** A writable mount tries this at its start, and refuses to start. After a handover it only logs an error, because
jobs are running.

**Limit.** A later `chmod` of the root has the same effect, with `EIO` and a draft (`test_close_commits_after_the_root_has_become_unsearchable`, an expected failure).

**Cost.** Such a mount no longer starts, also for jobs that always call `fsync`.

**Test.** `test_mount_refuses_a_root_that_its_user_may_not_search`.

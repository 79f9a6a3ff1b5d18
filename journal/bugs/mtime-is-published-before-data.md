# An mtime was published before its bytes

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** `cp -p` over a checkpoint of the same size gave the old head the new mtime. A mirror that ran meanwhile
kept the old bytes for good. If the `close` failed, or under `commit=fsync`, a retry with `rsync -a` copied nothing and
succeeded.

**Cause.** `futimens` stored the mtime at once, also while the file had unsynced changes.

**Fix.** A given mtime on such a file becomes part of those changes, and is committed or discarded with them. The
present time is still stored at once, because programs use it as a heartbeat for other hosts.

A model that tested this found that the commit then had that same mtime, and that a truncation to the same size stored one
too. The commit now takes a later time, and that truncation is part of the changes.

Under `commit=fsync`, a `utime` after the unsynced `close`, as by `rsync -a --inplace`, still applied to the old head. It now gives `EIO`
once for each such close; a model that tested a lasting error found that it failed every later `touch -d`. A first save is exempt, because its publication takes that mtime.

An mtime that arrived while all changes were in a commit that had been sent, or after its failure, applied to the old head. Such a
`utime` now waits for that commit, and cancels it if its outcome is unknown. If the commit has applied, the mtime is stored at once;
otherwise it joins the changes.

**Tests.** `test_explicit_mtime_of_a_dirty_file_is_committed_with_its_bytes`,
`test_explicit_mtime_is_discarded_with_its_bytes`, `test_touch_of_a_dirty_file_reaches_other_hosts_at_once`,
`test_old_contents_do_not_get_the_mtime_of_a_draft`, `test_mtime_directly_after_an_unsynced_overwrite_fails_once`,
`test_mtime_that_is_set_during_a_failing_commit_is_discarded`, `test_explicit_mtime_after_a_failed_fsync_appears_with_its_bytes`.

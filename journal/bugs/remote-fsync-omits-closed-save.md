# With `commit=fsync`, another host's write and `fsync` confirm a file without its closed first part

**Found by** a model that tested the core. 0.3.0 has it too. Fixed for a new file, and a limit for one that had bytes.

**Symptom.** One host writes `header,` to a new file and closes it without `fsync`. Another appends `shard`, syncs the file and renames it.
Every call succeeds, and the file is `shard`. On one host, that `fsync` gives `EIO`. The tester also saw it for a file that had bytes.

**Cause.** `ClosedFilePublisher::publish_file` reads no other host's key for an `fsync` that has local changes, and the commit deletes all keys.

**Failed attempt.** That `fsync` gave `EIO` if the base was empty and another host had a key with `is_closed`, unless the file was truncated to 0,
was created with `O_TRUNC` or had `conflict=append`.

| Job on two hosts | Without the attempt | With it |
|---|---|---|
| The case above | Loses `header,` | `EIO` |
| Both ranks save one new file with `O_TRUNC`, `numpy.save` and `fsync` | 5 of 5 correct | 5 of 5 correct |
| Both append to a `conflict=append` log, close a duplicate and sync | 5 of 5 correct | 5 of 5 correct |
| A download ends with an exception, and resumes on the other host from the file's size | 5 of 5 correct | **5 of 5 `EIO`** |

The last job makes the same writes, close and `fsync` as the first. They differ only in whether the second process's bytes repeat or continue the
first one's. The first one's exit status would not tell either: it comes after the key is stored, and a preempted job may exit with 0.

**Fix for a new file.** Its close now [publishes it](../first-saves.md), so the second host builds on the first part, and a resumed download sees its size.

**Why it stays for a file that had bytes.** Host A writes and closes, and host B writes and syncs. If A was interrupted by an exception and B is its restart, B must get no error and
A's writes must be dropped: that is the purpose of the policy. If A and B are two steps of one save, A's writes must be kept. Both mounts get the same requests in the two cases, as the last two rows of
the table show. Promise 1 is kept: the revision is B's base plus B's writes. Remedy: `fsync` on each host, or `sparsefs edit`.

**Tests.** `test_fsync_on_another_host_includes_a_closed_first_part`, `test_job_that_resumes_a_first_save_on_another_host_gets_no_error`, and
`test_fsync_on_another_host_includes_a_closed_edit_or_fails`, an expected failure.

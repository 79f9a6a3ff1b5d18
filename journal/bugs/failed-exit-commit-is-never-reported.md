# A commit that failed at an exit was reported to no call

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

`job > tmp && sync tmp && mv tmp model` succeeded and left an empty `model`, if the store was unreachable at the job's
exit.

## Cause

The mount took an error that it had returned to a FLUSH for one that the program had seen, and kept no record of the
discard. The kernel drops that error at `exit`, `exec` and `dup2`, and `torch.save` and NumPy do not check their
`close`. Giving the one `EIO` to a close was a mistake in the design.

## Fix

`FlushController::resolve_failure` now treats every discard alike. It revokes all writable handles, and leaves an entry
in `DiscardTable` with the file's directory. Only a failed `fsync`, rename or link, or a truncation to 0, removes the
entry. A second discard merges with it.

Once the file has been written again, the error does not apply to:

- a process whose own `fsync`, unlock or rename of the discarded changes had failed. It knows, and is repeating its
  save;
- a process that started after the discard, which is a restarted job. That does not hold after a close that failed in an
  outage with no failed `fsync` before it: `a >> f; b >> f; mv f model` must not lose the part of `a`.

## Rejected options

- To fail a close for the entry of a failed close. That is a discard too, so every retry would fail.
- A rename error that lasts. A supervisor could never move a failed run aside, and `shutil.move` answers any error by
  [copying the source](move-copies-empty-file-after-refused-rename.md).

## Cost

A process that saw its `close` fail, and repeats an edit in place, gets one `EIO` from its next `fsync`. The mount
cannot tell it from one that ignored the result. Idle writable handles must be reopened after another handle's failed
close.

## Test

`test_failed_close_that_no_program_sees_fails_the_next_publication`,
`test_later_process_does_not_complete_a_save_whose_close_failed`,
`test_retry_after_a_failed_fsync_gets_no_further_error` in `tests/integration/semantics/test_discard_errors.py`.

## Other hosts

A rename on another host still succeeded. A close that fails with `EIO` or `ENOSPC` now stores the key that `commit=fsync` uses, and each
rename and link reads those keys, which costs one read of etcd: `test_rename_on_another_host_reports_a_discard`,
`test_other_host_does_not_publish_a_new_file_whose_close_failed`.

A host that has lost etcd cannot store it. `MissingKeyWriter` now stores it once etcd is back, unless the discard has been reported by then
(`test_rename_on_another_host_reports_a_discard_in_an_outage_of_etcd`). A rename on another host before that succeeds, and that is a limit. Etcd holds the same keys whether the silent host has discarded
writes or only has the file open. A key from before the first write would cost each save a transaction, and would not tell a failed save from one that is still open, whose rename
must work. Promise 5 allows the loss, and the renamed file is a complete revision. Remedy: check `fsync` on the writer's host first.

At first a death and a failed background commit stored no key: the launcher sees a death, and a job that restarts on another host should be able to rotate its
checkpoint. But that rotation also succeeded when a supervisor published the interrupted save. Every discard now stores the key
(`test_rename_on_another_host_reports_the_discard_of_a_killed_writer`, `test_rename_on_another_host_reports_a_failed_background_commit`). The cost is one `EIO` for a
job that restarts on another host and rotates the file before it has saved it, as on the same host.

That key first named the head at the time of the discard. A model that tested it showed that the late kill of a replaced job, and the loser of `conflict=refuse`, then failed the rename of another host's
whole save. It now names the writer's base (`test_discard_of_an_older_edit_does_not_fail_the_rename_of_a_later_save`). So a rename on another host still succeeds if the head had moved before the kill,
and moves that other save, as in 0.4.0.

# The fsync of a reopened file omitted changes that had been closed

## Found by

The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

## Symptom

With `commit=fsync`, a process overwrote a block and closed the file. It reopened it, wrote a header and called `fsync`.
The synced head had the new header over the old block.

## Cause

Any write after an unsynced close counted as a repeated save.

## Fix

As after a killed writer, only a process that started after the close, or a truncation to 0, is exempt from the one
`EIO`.

## Cost

A process that catches an exception and repeats its edit in place gets one `EIO`. Its next `fsync` commits.

## Two commands in a row

If only the second one syncs, they make the same calls as an interrupted job and its restart, and that `fsync` committed only its own
writes. They differ in how the first process ends. The mount now keeps a pidfd of the last closer. A later process is no restart
if that closer is its ancestor, or has exited with 0. A closer that had called `fsync` is not watched: it knows the policy.

A model that tested this found two false errors: after a process that only read an HDF5 file in mode `r+`, and for `rsync --inplace --fsync` after
a `cp`. So a save that overwrites all of the closer's changes is exempt.

A job that answers a signal by closing its half edit and exiting with 0 now costs its restart one `EIO`.

## What remains

The status of an ended closer is unknown before Linux 6.15, if `/proc` hides it, and after a restart or handover of the mount. The second command then
counts as a restart. The opposite default would fail every job that is restarted after Ctrl-C or an exception.

That is a limit. The two commands and the restarted job send equal requests, and FLUSH precedes the exit status of a process that closes its file first. Without that
status, nothing tells them apart. It no longer concerns a new file that is truncated or appended to, whose close [publishes it](../first-saves.md). Remedy: sync in each command, or run both
under `sparsefs edit`.

## Test

`test_fsync_of_a_reopened_file_reports_the_changes_that_were_closed`, `test_fsync_of_a_command_reports_the_edit_of_its_running_shell`, and
`test_fsync_of_a_second_command_includes_the_edit_of_the_first_or_fails`, which is expected to fail before Linux 6.15.
`test_fsync_after_a_restart_of_the_mount_includes_the_edit_of_an_earlier_command_or_fails` covers a restart.

**Check of the proof.** A language model that had not written it rejected it, so this stays an open fault: it holds before Linux 6.15 and for hidden processes, but at a handover or restart the mount had the exit status. Untried: carrying it.

**Carried since.** A stop and a handover store the result of each closer that has ended. A crash still loses it, as does a restart while the closer runs.

# A script with no output keeps the old contents if it kills a helper (open)

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

`script > file` exited with 0, and the synced file kept the previous run's rows. The script had printed nothing, and had
ended its watchdog by a signal.

## Cause

The mount takes any inheritor that is killed between the truncation and the first write for the redirected command, and
makes a draft of the truncation.

## Fix

None. In `bash -c 'export_model; true' > model`, with `export_model` killed before its first write, the mount sees the
same: an opener truncates the file and executes a shell, a child is killed, and the opener exits with 0. To commit there
replaces a synced checkpoint by an empty file. A rule that the opener has not called `exec` since its open would fix
this script and break that one, so it was not built.

No exact rule exists. Let `export_model` be `sh -c 'kill -KILL $$'`. That is the script of the test below, so one sequence of
system calls needs both results. The sender of the signal does not tell them apart either, since a script also kills a command
that has timed out. Nor does the exit status, which is 0 in both.

Of the two errors, this one keeps a whole revision and is reported: the draft raises an alert, and the next `fsync` or
rename gives `EIO`. `commit=always` commits the truncation, and so does `sparsefs edit`, which goes by the exit status.

A prototype that ignored the death of every inheritor passed the test below. It emptied a synced file when the command of
`sh -c 'command > file'` was killed before its first write.

## Test

`test_script_that_kills_its_helper_empties_its_output_file` in `tests/integration/semantics/test_ambiguous_closes.py`.
It is an expected failure with the default policy, and passes with `commit=always`.

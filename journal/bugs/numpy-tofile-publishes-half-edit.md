# Each ndarray.tofile commits, so a killed job leaves half an edit (open)

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

A job wrote deltas to a synced file with `file.seek(offset); delta.tofile(file)`, and was killed after 4 of 8. The head
had those 4. `numpy.save` and `numpy.fromfile` on an open file do the same.

## Cause

NumPy duplicates the descriptor for each call, and closes the duplicate. A writer's close is a flush.

## Fix

None keeps the first promise, that a successful close means a committed revision with every acknowledged write. Take two
programs:

- The first writes through a duplicate, closes it, and tells another host that the file is ready. It keeps its other
  descriptor, as a shell does after `exec 3>>log; echo row >&3`. The promise requires a commit before that `close`
  returns.
- The second is this job, and requires that the head does not move.

Until that `close` returns, both make the same system calls. So the mount has three choices. To commit breaks the second
program. To return 0 without a commit breaks the promise. To return an error keeps both formally, and fails every
program that checks the close of a duplicate, such as Python's `mmap.close`.

To commit, and restore the synced revision when the job is killed, removes a confirmed commit that other hosts may have
read or built on. To recognize NumPy by its name or its stack is a guess that other libraries defeat.

The directory policy `commit=fsync` is the exact answer, because it says that no close publishes. `file.write(delta)`
also avoids it. The synced revision stays in the history for `sparsefs restore`.

## Test

`test_killed_job_that_closed_duplicates_keeps_a_synced_head` in `tests/integration/semantics/test_ambiguous_closes.py`.
It is an expected failure with the default policy, and passes with `commit=fsync`.

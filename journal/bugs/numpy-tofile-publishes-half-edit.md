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

- The first overwrites a range through a duplicate, closes it, checks the result, and tells another host that the file
  is ready. The promise requires that the head has those bytes.
- The second is this job, and requires that the head does not have them.

Let both be killed just after that `close`. They have made the same system calls, so the mount gives both the same head,
and one of them is wrong. That also excludes a commit which the kill undoes. Only an error from the `close` would satisfy
both, and it would fail every program that checks the close of a duplicate. To recognize NumPy by its name or its stack
is a guess that other libraries defeat. A second model checked this argument, and tightened it.

`sparsefs edit` is the exact answer, because no close in it publishes. So is the directory policy `commit=fsync`. `file.write(delta)`
also avoids it. The synced revision stays in the history for `sparsefs restore`.

## Test

`test_killed_job_that_closed_duplicates_keeps_a_synced_head` in `tests/integration/semantics/test_ambiguous_closes.py`.
It is an expected failure with the default policy, and passes with `commit=fsync`.

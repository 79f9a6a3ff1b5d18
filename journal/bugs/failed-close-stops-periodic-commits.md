# One failed close ended the automatic commits of a living writer

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

Two processes appended to a log, and one's close failed in an outage. With `commit=always` nothing was committed every 3
seconds any more. With either policy, the other's rows became a draft when it was killed.

## Cause

The changes of a failed close stay dirty while another writer has changes of its own, and both kinds of commit skipped a
file in that state.

## Fix

Both commit for such a writer, as its own flush would. A killed writer's checkpoint edit is still abandoned.

## Test

`test_failed_close_does_not_end_the_commits_of_a_living_appender` in
`tests/integration/semantics/test_discard_errors.py`.

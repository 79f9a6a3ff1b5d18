# A rename after a failed close put an empty file over a checkpoint

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

In a store outage, `torch.save(state, tmp); os.replace(tmp, model)` and `printf ... > tmp && mv tmp latest` succeeded,
and the target had 0 bytes.

## Cause

The close failed, which neither program can see, and its discard left no record. The rename needs only etcd.

## Fix

Every discard fails the next rename, link or `fsync`; see [the account of discard
errors](failed-exit-commit-is-never-reported.md).

## Test

`test_failed_close_that_no_program_sees_fails_the_next_publication` in
`tests/integration/semantics/test_discard_errors.py`.

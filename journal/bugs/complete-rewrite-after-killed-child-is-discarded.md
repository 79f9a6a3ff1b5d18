# A complete save after a killed one was discarded

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

A trainer's child was killed in a save. The trainer's own `torch.save` of that file returned normally, `sync FILE`
succeeded, and the file had the previous step.

## Cause

The close of the new save got the pending `EIO` and became a draft, although it had truncated the file and needed none
of the discarded bytes.

## Fix

A truncation to 0 removes the entry of any discard; see [the account of discard
errors](failed-exit-commit-is-never-reported.md).

## Test

`test_complete_rewrite_after_a_killed_save_is_committed` in `tests/integration/semantics/test_discard_errors.py`.

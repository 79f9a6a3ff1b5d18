# A later close hid the discard of a killed writer

## Found by

A model that had not written the code, while it traced the causes of the other discard bugs. It then reproduced it.

## Symptom

With `commit=fsync`, one worker was killed after it wrote the first part of a new file. Another wrote the second part
and closed it. A rename published zeros for the first part.

## Cause

`DiscardTable` replaced the file's entry by that of the later close, whose draft counted as a whole first save.

## Fix

The entries are merged, and a draft that follows an unreported discard is never published.

## Test

`test_later_close_does_not_hide_a_killed_writer` in `tests/integration/semantics/test_discard_errors.py`.

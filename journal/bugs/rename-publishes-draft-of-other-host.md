# A rename published the half save of another host

## Found by

Three models that tested release 0.3.0 without having written it, each by itself.

## Symptom

With `commit=fsync`, a job wrote and closed a new file. A hung job on another host was then killed with the same file
open. The first job's rename published the killed job's prefix.

## Cause

The rename published the file's newest draft, whoever had saved it.

## Fix

The entry of the close stores the sequence of its draft, and only that one is published. For an entry that a mount of
0.3.0 has handed over, it is the newest draft of this host.

## Test

`test_draft_of_another_host_is_not_published` in `tests/integration/semantics/test_draft_publication.py`.

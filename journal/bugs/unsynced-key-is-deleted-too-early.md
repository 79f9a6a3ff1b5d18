# Three sequences removed the key of a first save

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

With `commit=fsync`, another host published a new file without its writes:

- after a call on the writer's host had reported the discard;
- after that other host had appended to the file, which it saw empty;
- after it had truncated the file in the middle of the save.

## Cause

The report deleted the key. The publication of the second host's draft deleted it before the keys were read. The writer
did not store it again after the truncation had deleted it.

## Fix

A report only marks the key, which its own host then ignores. A draft is not published while another host has an older
key. Each unsynced close stores the key again.

## What remains

An `fsync` that commits the caller's own writes does not read the keys. That is the last commit, which wins as a whole.

## Test

`test_error_for_a_first_save_lasts_on_another_host` in `tests/integration/semantics/test_draft_publication.py`.

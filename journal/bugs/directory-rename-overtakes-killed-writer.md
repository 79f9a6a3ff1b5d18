# The rename of a directory overtook the exit of a killed writer

## Found by

A model that tested the fixes of the discard errors without having written them.

## Symptom

A large job was killed in an edit of `run/shard`. A rename of `run` at once succeeded, and the edit was discarded
afterwards.

## Cause

The rename looked only at files whose writer's death was recorded, which happens at its close, after the kernel has
freed its memory.

## Fix

It also asks `/proc` whether a file's writer is dying, and then waits for that close, as the rename of the file does.

## Test

`test_rename_of_a_directory_during_the_exit_of_a_killed_writer_fails` in
`tests/integration/semantics/test_restarted_jobs.py`.

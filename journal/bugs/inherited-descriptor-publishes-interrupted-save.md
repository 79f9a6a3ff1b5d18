# An idle inheritor let an interrupted save be published

## Found by

A model that tested release 0.3.0 without having written it.

## Symptom

With `commit=fsync`, a job ended by an exception in the middle of an edit. A forked worker that never used the
descriptor outlived it. The next rename, or a restarted job's `fsync`, published the half edit.

## Cause

Only the last RELEASE ended a save, and the worker prevented it.

## Fix

A writable open, a rename, a link and an `fsync` through a read-only handle ask whether an opener or a writer still
holds the file. If each has closed a descriptor, `/proc` must show a writable descriptor or mapping in one of them.
Otherwise the changes become a draft, as at the last RELEASE. If `/proc` cannot say, the call gives `EIO`.

A first save is treated so only by a link and by the rename of a directory. The other calls flush or join it, and leave
the inheritor's descriptor usable.

## Rejected option

To rely on the closes alone. The close of a duplicate looks the same as the last one.

## Cost

An inheritor that would have written later gets `EIO`, if such a call comes between the last writer's close and its own
first write.

## Test

`test_idle_inheritor_does_not_publish_an_interrupted_save`, `test_writer_that_still_holds_the_file_keeps_its_changes` in
`tests/integration/semantics/test_draft_publication.py`.

# An edit failed after a remote removal (fixed)

**Found by** a language model that tested release 0.5.0. For 1 s, `edit` of that name gave `ENOENT`, and `clone` to it `EEXIST`.

The cause, the fix and the test are in [relative-edit-overwrites-other-run](relative-edit-overwrites-other-run.md).

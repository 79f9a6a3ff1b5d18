# An edit followed an outdated symlink (fixed)

**Found by** a language model that tested release 0.5.0. Within 1 s of another host's change of `latest`, an edit of `latest/model` overwrote the previous step.

The cause, the fix and the test are in [relative-edit-overwrites-other-run](relative-edit-overwrites-other-run.md).

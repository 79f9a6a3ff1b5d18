# An edit needed a readable parent (fixed)

**Found by** a language model that tested release 0.5.0. The owner of a file in a directory of mode 0711 got `EACCES`.

The cause, the fix and the test are in [relative-edit-overwrites-other-run](relative-edit-overwrites-other-run.md).

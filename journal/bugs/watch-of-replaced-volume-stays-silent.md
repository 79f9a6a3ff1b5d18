# The watch of a replaced volume stays silent

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** A container had a directory as its volume, and an edit replaced that directory. The watch gave no event and no error, even after the tree was deleted.

**Cause.** A watch starts at an inode, and never checked that one. The Python package also retried every error but two for ever, and in silence.

**Fix.** A watch that starts below the root of the filesystem checks its directory every 10 s, and fails with `ENOENT` once that is replaced or removed. The package retries only what the command retries: a mount that
is absent or does not answer, and an unavailable cluster.

**Cost.** Two reads every 10 s for each such watch.

**Test.** `test_watch_of_a_volume_fails_once_an_edit_has_replaced_it`.

# `restore` destroyed data outside what it was asked to replace

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Without `--delete`, a symlink of the snapshot replaced a regular file and its history. With it, a
filesystem that was mounted in the tree was emptied. The restore of a symlink followed it on both sides, and overwrote
another checkpoint.

**Cause.** The type check knew only directories and others; only the source's device was checked; and the command used
`stat`.

**Fix.** Replacing a regular file by another type needs `--delete`. Mount points are found with `statx`, since a bind
mount can have the same device, and before anything changes. A symlink is restored as one, and a symlink on the way must
be as in the snapshot.

**Failed attempts.** A second tester broke the first fix three times. It dropped a trailing slash, so `restore latest/
SNAPSHOT/latest/` rewrote the symlink and restored nothing. It checked only the last component for a symlink. And its
walk failed on a directory without a search bit, which the removal itself repairs.

**Cost.** One `statx` for each existing entry, and a walk of what `--delete` will remove. Restoring an entry that became
a regular file now needs `--delete`.

**Test.** `tests/integration/maintenance/test_restore_targets.py`.

# A directory edit clears the error of a lost save

**Found by** a language model that tested release 0.5.0.

**Symptom.** With `commit=fsync`, a file was overwritten and closed without `fsync`, and its directory was edited. `sync` and `mv` of the file then succeeded with the old bytes. A killed writer's error vanished too.

**Cause.** The `unsynced/` key and the host's pending error stayed with the old inode.

**Fix.** A file that [keeps its commit](directory-edits-evict-history-of-untouched-file.md) gets copies of those keys, and the publishing mount moves its own pending errors to the new inodes.
Failing the edit once, as a rename does, was not built: it would also fail the restarted job that saves the file again.

**Open.** A writer that was killed under the default policy leaves no key, so an edit on another host still clears its error. So does an edit for a close between its last clone and its exchange, on another host.

**Tests.** `test_unsynced_save_still_fails_its_confirmation` and `test_error_of_a_killed_writer_stays_pending`, whose remote case is an expected failure.

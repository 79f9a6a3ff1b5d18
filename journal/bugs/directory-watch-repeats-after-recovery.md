# A resumed directory watch repeats every file after a recovery

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** After a recovery, `watch DIRECTORY --since` reports each file as a full read, and skips its retained commits.

**Cause.** A watch takes the revision of an entry's key for the time of its rename, and a recovery writes every key again.

**Open.** The sequence of the rename would have to be stored in the portable value of each entry, as it is for a commit. Checkpoints and the comparison of etcd with the log use those values, so a process of
release 0.5.0 would report a difference. That needs a new format version. Taking every restored name as old needs none, but would silently skip a file that was moved in between the cursor and the recovery.

**Test.** `test_directory_watch_continues_at_its_cursor_after_a_recovery`, an expected failure.

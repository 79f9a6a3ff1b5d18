# After a recovery, a watch skips the commits that followed a replacement (open)

**Found by** a language model that compared the events of a watch with the commits. A file was renamed over the watched one and committed three times, and etcd was recovered.
A watch from before the rename reported only the head, without `needs_full_read`. Its ranges were right. Release 0.5.0 has the fault too.

**Cause.** The recovery writes the entry again, so its rename looks later than every commit, and `list_new_revisions` takes those for the commits of a temporary file.
[A directory watch](directory-watch-repeats-after-recovery.md) has the same cause.

**Open.** After a recovery, read the missed revisions with `sparsefs log`.

**Test.** `test_watch_reports_the_commits_between_a_replacement_and_a_recovery`, an expected failure.

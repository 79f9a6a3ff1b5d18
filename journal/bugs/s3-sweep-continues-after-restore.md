# A sweep of the bucket outlived a restore

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A throttled sweep from before a rollback deleted the chunks of the restored file, and so of later commits.

**Cause.** The generation was checked once, before the listing.

**Fix.** It is checked before each attempt of a batch deletion. S3 has no conditional deletion by a foreign key, so a
collector that is paused between that check and its request can still delete one batch (**open**, with an expected failure). That affects only a backup file
whose data was no longer retained.

**Cost.** One etcd read for each 1,000 listed objects with garbage.

**Test.** `test_sweep_of_a_bucket_ends_at_a_restore` in `tests/integration/maintenance/test_restore_safety.py`.

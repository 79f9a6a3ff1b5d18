# `conflict=append` refused one of several concurrent saves

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** Two processes of one host opened a name with `O_TRUNC`. One committed, another host saved, and the second one's flush
gave `ESTALE`.

**Cause.** The first commit included both truncations, so the second was [an overwrite of a moved
head](append-policy-refuses-truncating-save.md).

**Fix.** An open file counts its truncations to 0, less its flushes. While one is left and no handle appends, a commit is stored with
`is_rewrite`. If its truncation was already published, it may replace only a head that has this mark too, and so has no appended row.

**Rejected.** A truncation that counted until its handle's close would drop rows that other hosts have synced since.

**Undone.** An `fsync` did not count while two truncations were left. A model found that a writer that had truncated twice then replaced other hosts'
saves at every `fsync`. So `test_two_synced_local_saves_beside_a_remote_one_succeed_with_conflict_append` is expected to fail, and
`test_writer_that_truncated_twice_does_not_keep_replacing_remote_saves` guards against the loss.

**Cost.** The later save reads the head first, like any commit with `conflict=append`. Before format 4, or if the first saver flushes twice, it
still gets `ESTALE`.

**Tests.** `test_two_local_saves_beside_a_remote_one_succeed_with_conflict_append`, `test_second_of_two_local_saves_does_not_drop_remote_rows`.

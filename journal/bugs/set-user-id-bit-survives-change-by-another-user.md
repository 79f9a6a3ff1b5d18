# The set-user-ID bit survived another user's change

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Root's set-user-ID file kept the bit after another user's `restore`. It also did after that user's write through
a handle that was opened before another host set the bit. The mount is `nosuid`, so the bit acts only in a copy.

**Cause.** `restore` cleared nothing, and a write looks at the cached mode.

**Fix.** `restore` by a user other than root first clears the bits of the stored mode.

A flush by a writer who is neither root nor the owner first reads the stored mode, and clears the bits. That costs such a flush one
read of etcd. It also clears a bit that was set between the write and the flush, unless
[the flushing process has the owner's rights](capable-copy-loses-set-id-bit.md).

**Limit.** That read is not part of the commit, and is skipped if etcd does not answer within a second (`test_commit_clears_a_set_id_bit_that_is_set_while_it_runs` and
`test_write_clears_a_set_id_bit_that_another_host_has_set_while_etcd_is_slow`, which are expected failures).

The flush clears the bit, and not the write, so it also clears one that was set after the last write
(`test_set_id_bit_that_follows_the_last_write_survives_the_close`, an expected failure).

**Failed attempt.** Each attempt of such a commit read the mode, was conditional on the revision of the attributes, and cleared the bits in its
own transaction. [Another host's attribute changes then starved the commit](attribute-changes-starve-commit.md), which is worse, so it was undone.

**Tests.** `test_restore_by_another_user_clears_set_id_bits` and `test_write_clears_a_set_id_bit_that_another_host_has_set`.

# The set-user-ID bit survived another user's change

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Root's set-user-ID file kept the bit after another user's `restore`. It also did after that user's write through
a handle that was opened before another host set the bit. The mount is `nosuid`, so the bit acts only in a copy.

**Cause.** `restore` cleared nothing, and a write looks at the cached mode.

**Fix.** `restore` by a user other than root first clears the bits of the stored mode.

A flush by a writer who is neither root nor the owner first reads the stored mode, and clears the bits. That costs such a flush one
read of etcd. It also clears a bit that was set between the write and the flush.

That read was not part of the commit, and was skipped if etcd did not answer within a second. So each attempt of a commit whose last
writer is neither root nor the owner now reads the mode too, is conditional on it, and clears the bits in its own transaction. That costs
a second read. The first stays, because it also covers a writer who is not the last.

**Limit.** From reading: the commit skips that read if the mount's cached owner is the writer, as just after another host's `chown`.

**Tests.** `test_restore_by_another_user_clears_set_id_bits`, `test_write_clears_a_set_id_bit_that_another_host_has_set` and
`test_commit_clears_a_set_id_bit_that_is_set_while_it_runs`.

# The set-user-ID bit survived another user's change

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Root's set-user-ID file kept the bit after another user's `restore`. It also did after that user's write through
a handle that was opened before another host set the bit. The mount is `nosuid`, so the bit acts only in a copy.

**Cause.** `restore` cleared nothing, and a write looks at the cached mode.

**Fix.** `restore` by a user other than root first clears the bits of the stored mode.

A flush by a writer who is neither root nor the owner first reads the stored mode, and clears the bits. That costs such a flush one
read of etcd. It also clears a bit that was set between the write and the flush, unless
[the flushing process has the owner's rights](capable-copy-loses-set-id-bit.md).

**Second fix.** That read was skipped if etcd did not answer within a second, and missed a bit that was set during the commit. The flush now reads the mode again after its commit,
and clears the bits before it returns (`test_commit_clears_a_set_id_bit_that_is_set_while_it_runs`, `test_write_clears_a_set_id_bit_that_another_host_has_set_while_etcd_is_slow`).
It keeps a mode that was set on its own host, because any later write there has cleared the bits itself (`test_set_id_bit_that_follows_the_last_write_survives_the_close`).
Another host sets the bit on the old contents, so that one is cleared even if it follows the last write.

**Limit.** A bit that is set during the commit is visible on the new contents for two requests, and stays if the host crashes then. A commit in the background clears none that another host has set.

**Failed attempt.** Each attempt of such a commit read the mode, was conditional on the revision of the attributes, and cleared the bits in its
own transaction. [Another host's attribute changes then starved the commit](attribute-changes-starve-commit.md), which is worse, so it was undone.

**Tests.** `test_restore_by_another_user_clears_set_id_bits` and `test_write_clears_a_set_id_bit_that_another_host_has_set`.

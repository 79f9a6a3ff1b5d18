# The set-user-ID bit survived another user's change

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Root's set-user-ID file kept the bit after another user's `restore`. It also did after that user's write through
a handle that was opened before another host set the bit. The mount is `nosuid`, so the bit acts only in a copy.

**Cause.** `restore` cleared nothing, and a write looks at the cached mode.

**Fix.** `restore` by a user other than root first clears the bits of the stored mode.

**Still open.** The write. A read from etcd does not fit into each write. The commit could clear the bits, but would have to
tell a `chmod` that followed the writes, as in `install`, from one that preceded them. That was not attempted.

**Tests.** `test_restore_by_another_user_clears_set_id_bits`, and the expected failure
`test_write_clears_a_set_id_bit_that_another_host_has_set`.

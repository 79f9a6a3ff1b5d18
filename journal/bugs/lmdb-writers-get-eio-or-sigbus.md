# One LMDB writer's refused commit revoked the others

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** Short LMDB writers ran on two hosts. Besides the documented `ESTALE`, 5 of 120 died of `SIGBUS`.

**Cause.** Each discard had come to revoke [all writable handles](fsync-succeeds-after-failed-close-of-worker.md), also
after a conflict.

**Fix.** If a conflict refuses the close of a file whose name ends in `mdb`, the handles without changes are spared.
They have the same outdated base, so they cannot commit either. No cost.

**Failed attempt.** Sparing them for every file let a parent's second `fsync` succeed without its worker's writes, which
an existing test showed.

**Test.** `test_refused_close_of_an_lmdb_writer_does_not_revoke_the_others`.

Ten of 120 writers then still got the discard's one `EIO`. It is no longer recorded if the writer's own sync had reported the conflict:
`test_refused_lmdb_transaction_does_not_fail_a_later_sync`.

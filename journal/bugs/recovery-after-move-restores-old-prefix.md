# A recovery with the old S3 settings restored the state from before a move

**Found by** a language model that tested release 0.5.0.

**Symptom.** After a move and the loss of etcd, `metadata restore --from-store` with an old config succeeded, and reported every confirmed commit.

**Cause.** The old prefix kept a valid log, and only etcd knew of the move.

**Fix.** The old prefix gets an object with the sequence of the move, and a recovery refuses a log that is older than that. So a move back or a cancelled move needs no cleanup.
The process that moves writes it if the endpoint is the same, and so does any process that still has the old settings. If neither can, the old prefix stays unmarked.
Nor is it refused after a move by a recovery, which [cannot be told from a test](recovery-of-a-copy-marks-the-original-as-moved.md).

**Test.** `test_recovery_refuses_the_prefix_from_before_a_move` and `test_recovery_accepts_the_prefix_after_a_move_back`.

# Restore generations repeated or went backward

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Within 72 minutes of a restore, two restores of one backup got the same offset, so a test etcd's collection
deleted production's data. After two rollbacks, a restore into an empty etcd began below the previous generation, and
running mounts refused it.

**Cause.** The offset was at least 2^32 above the highest known sequence, and so ran ahead of the clock. And a store
node identified a generation by its range of sequences, which a busy cluster eventually shares with any idle copy.

**Fix.** The margin applies only if the clock is behind, and the store's sequences count too. Each restore has a random
ID, and a sweep carries a 32-bit digest of it, which a node compares before each batch. It is in the upper half of the
filter's seed, so nodes of 0.3.0 decode the request. From format 4, a sweep without it is refused.

**Failed attempts.** A random part in the offset would only have made the overlap rare.

**Cost.** One more etcd read for each sweep request and batch.

**Test.** `test_second_etcd_with_overlapping_sequences_deletes_nothing` and
`test_generation_after_two_rollbacks_and_a_loss_is_the_highest` in
`tests/integration/maintenance/test_restore_safety.py`.

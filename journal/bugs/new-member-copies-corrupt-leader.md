# A new etcd member copied a corrupt leader

**Found by** a language model that tested release 0.5.0.

**Symptom.** A bit flipped in the leader's database, and a follower's disk was replaced before the next comparison. That comparison then discarded the only intact member, and a committed file gave `ENOENT`.

**Cause.** A member without data receives the leader's database, and its copy counted as an independent vote.

**Fix.** Such a member first compares the leader with the other voters, and waits while they differ and the leader has no majority. That is the documented case of two members that differ and a lost third disk, which needs a recovery.

**Cost.** Two hashes of the database before each join. If the corrupt member is the follower, the replacement no longer heals it.

**Test.** `test_replacement_of_a_disk_does_not_spread_the_damage_of_the_leader`.

# `conflict=append` refuses one of several concurrent saves

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** Two processes of one host open a name with `O_TRUNC`. One commits, another host saves, and the second one's flush
gives `ESTALE`.

**Cause.** The first commit included both truncations, so the second is [an overwrite of a moved
head](append-policy-refuses-truncating-save.md).

**Fix.** **Open; no fix was built.** A truncation that counted until its handle's close would drop rows that other hosts have
synced since. A fix needs each revision to record whether it has appended rows.

**Test.** `test_two_local_saves_beside_a_remote_one_succeed_with_conflict_append`.

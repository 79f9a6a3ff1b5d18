# `cp -p` by a user with capabilities lost a set-ID bit

**Found by.** A model that tested [a fix for set-ID bits](set-user-id-bit-survives-change-by-another-user.md). Release 0.3.0 does not have this fault.

**Symptom.** A user with `CAP_CHOWN`, `CAP_FOWNER` and `CAP_FSETID` copied another user's file of mode 04755. The copy had mode 0755, with no error.

**Cause.** `cp` calls `fchown` and `fchmod` before `close`. The flush cleared the bits because the opener's UID was neither root nor the owner.

**Fix.** The flush keeps them if its caller could have set them: root, the owner, or a process with `CAP_FOWNER` or `CAP_CHOWN`.

**Limit.** From reading: if the caller has those rights, the flush keeps a bit that another host set before the write and that the write did not see.

**Test.** `test_copy_by_a_user_with_capabilities_keeps_the_set_id_bit`.

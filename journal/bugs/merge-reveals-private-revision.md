# A merge revealed the bytes of a private revision (fixed)

**Found by** a language model that tested release 0.5.0. A user named the revision of a replaced 0600 file as the origin of two files. `merge --replace` succeeded only if one had its bytes.

**Cause.** The merge read its origin without the permissions that the history keeps for a replaced file.

**Fix.** It checks them, as `restore` does. That reads the history if the origin is not the head.

**Test.** `test_merge_refuses_an_origin_that_its_user_may_not_read`.

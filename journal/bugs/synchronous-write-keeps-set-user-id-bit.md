# An `O_DSYNC` write kept a set-user-ID bit

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** Root set mode 4755 on another host, and a user then wrote the file with `O_DSYNC`. The head had the user's bytes and that mode.

**Cause.** The kernel syncs a backing file with the mount's credentials. The WRITE handler replaced them with the opener's, and the FSYNC handler did not.

**Fix.** Both do. It has no cost.

**Test.** `test_synchronous_write_clears_a_set_id_bit_that_another_host_has_set`.

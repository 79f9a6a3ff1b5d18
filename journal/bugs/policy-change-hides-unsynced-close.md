# A change of policy hid an unsynced close from other hosts

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A new file was closed unsynced under `commit=fsync`, and then lost that policy, as by a move. Another host's rename
put the empty file over a checkpoint.

**Cause.** That host read the keys of unsynced writes only if the file's present policy was `commit=fsync`.

**Fix.** Every rename and link reads them, which costs one read of etcd. An `fsync` under another policy does not, because one
with nothing to commit must succeed in an outage.

**Test.** `test_other_host_reports_an_unsynced_close_after_the_policy_is_removed`.

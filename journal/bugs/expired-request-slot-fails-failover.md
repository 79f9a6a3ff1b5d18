# The death of an etcd member gave `EIO` on an idle host

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After a million etcd updates without a namespace update on the host, one that must be resent fails.

**Cause.** Collection has deleted the idle request slot, by which the host would learn the outcome.

**Fix.** An update that applies writes its slot, which then stays for another million updates. The client knows etcd's
revision from just before the update, since heartbeats keep it current. If the slot is missing and fewer updates have
passed since, no copy has applied, and the host starts again with a new slot. Otherwise, as after a restore, the error stays.

**Not chosen.** Writing an idle slot again before its use costs a request, and needs a guess of what is idle.

**Test.** `test_update_is_resent_after_its_idle_slot_was_deleted` in `tests/integration/faults/test_request_slots.py`.

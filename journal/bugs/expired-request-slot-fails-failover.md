# The death of an etcd member gives `EIO` on an idle host

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After a million etcd updates without a namespace update on the host, one that must be resent fails.

**Cause.** Collection has deleted the idle request slot, by which the host would learn the outcome.

**Fix.** **Open; no fix was built.** The host could write an idle slot again before it uses it.

**Test.** `test_update_is_resent_after_its_idle_slot_was_deleted` in `tests/integration/faults/test_request_slots.py`,
an expected failure.

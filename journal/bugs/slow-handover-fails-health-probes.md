# A slow handover fails the health probes of the live mount

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** During a store outage, `sparsefs stats` takes over 10 s, so Kubernetes can delete the pod that serves.

**Cause.** The drain holds every request for a round, also while it waits only for uploads.

**Fix.** **Open; no fix was built.** It could then hold only the requests that add changes.

**Test.** `test_health_probe_passes_during_a_slow_handover` in `tests/integration/faults/test_mount_life_cycle.py`, an
expected failure.

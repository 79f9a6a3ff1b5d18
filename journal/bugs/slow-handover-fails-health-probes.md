# A slow handover fails the health probes of the live mount

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** During a store outage, `sparsefs stats` takes over 10 s, so Kubernetes can delete the pod that serves.

**Cause.** The drain holds every request for a round, also while it waits only for uploads.

**Fix.** After its first half second, the drain serves the requests that wait for no upload: lookups, attribute reads, listings, queries,
closes of read-only handles, and any request of a killed thread. It admits them in batches, and the next only once the last has ended, so
it still finds an idle instant. They do not raise the gate's rank, which would let writes in.

**Limit.** If such a request is slow, as `du` can be, the others wait for the end of the round.

**Test.** `test_health_probe_passes_during_a_slow_handover` in `tests/integration/faults/test_mount_life_cycle.py`.

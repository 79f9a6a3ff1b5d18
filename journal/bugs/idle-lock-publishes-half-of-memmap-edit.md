# `flock FILE true` published half of a mapped edit

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** An idle lock committed the stores of a living `numpy.memmap` over a synced file. It also did so for a mapping whose pages a reader had cached.

**Cause.** A mapper that had closed one descriptor did not count as an editor. And a lock wrote earlier stores back only if the mapped handle had read a page, so the others seemed
to be made under the lock.

**Fix.** The unlock looks for that process's descriptor or mapping in `/proc`. A first write lock writes the cached pages back beside any other `O_RDWR` handle.

**Test.** `test_idle_holder_does_not_publish_the_stores_of_a_living_mapper`.

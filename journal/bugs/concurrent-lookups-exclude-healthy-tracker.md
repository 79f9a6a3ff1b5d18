# Concurrent lookups exclude a healthy tracker

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** Hosts that read one file together logged `malformed lookup response`, and skipped their tracker for 5 minutes. The store then sent up to 6 copies for 8 readers.

**Cause.** The tracker read the clock before it took its mutex, so a lookup could be older than the holder that it was sent to, and got a negative age.

**Fix.** It reads the clock under the mutex.

**Test.** `ConcurrentLookupsGetNoNegativeAge`.

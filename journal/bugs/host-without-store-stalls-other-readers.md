# A host without a route to the store stalls other readers

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** One host lost its route to the store while it read a file. A read of that file on each healthy host took 90 to 151 s.

**Cause.** That host kept reporting a live fetch, and each retry of a reader began its 60 s again.

**Fix.** The time of the last block is kept across retries. After 10 s without one, the first host behind the source gets 1 MiB from the store, and skips the source if that succeeds. Each later host waits 10 s longer.

**Cost.** A store that is too slow to deliver a chunk in 10 s gets up to five more requests for it in the first minute.

**Test.** `SkipsAPeerWithoutProgressOnceTheStoreAnswers`.

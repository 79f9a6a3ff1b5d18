# Each flush that gave `ESTALE` leaked a key in etcd

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** Another host removed an open log. Under `commit=always` etcd gained a pin every 3 s, and an `fsync` loop that ignored `ESTALE`
left 7,600 in a minute. Each write visited every earlier epoch, and became four times as slow.

**Cause.** Only a refused background commit was cancelled. Any other stayed pending, so its epoch could not join the next, and each later
epoch kept an upload pin of its own.

**Fix.** Every refused commit is cancelled. That alone would not do, because the joined tree keeps the pins of all its epochs. So once it has
more than four, one pin of the tree replaces them.

**Cost.** A refused flush composes its tree and makes about one more etcd transaction.

**Test.** `RevisionCommitterTest.RefusedFlushesKeepFewPinsAndJoinOneCommit`.

# A sweep took the write rate of the bucket

**Found by.** A language model that tested release 0.4.0 without having written it.

**Cause.** It kept 32 batches of 1,000 deletions in flight, on adjacent key prefixes, also after `503 SlowDown`. S3 counts each key against the rate of its partition.

**Fix.** The prefixes are shuffled. `DeletionWindow` starts at 2,000 keys in flight, halves after a failure to at least 500, and grows by an eighth for each window of successes.

**Not chosen.** A fixed rate. A large fleet's garbage needs far more than one partition's, and only the replies show how many partitions the bucket has.

A first minimum of 100 keys did not delete 256,000 objects within 200 s while half of the requests were refused, and garbage must not outgrow the sweep.

**Test.** `DeletionWindow.*` in `tests/unit/store`. Amazon S3 itself was not tried.

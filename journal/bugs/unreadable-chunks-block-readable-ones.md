# Reads of unreadable chunks block those of readable ones

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** With three of five store nodes down and 12 reads waiting for unreadable chunks, a read of a readable chunk on that host blocked too.

**Cause.** `DownloadWindow` limits the number of gets, and a get counted for as long as it retried.

**Fix.** A get that is older than 3 s no longer holds back a read that a caller waits for. Read-ahead still counts it.

**Test.** `GetsThatNeverEndDoNotBlockADemandRead`.

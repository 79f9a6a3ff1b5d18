# An overwrite of a shared log dropped other hosts' rows

**Found by.** The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

**Symptom.** With `conflict=append`, a host changed one byte of a log's header. Its `fsync` succeeded, and the rows that
other hosts had synced since its open were gone.

**Cause.** Every change that was not an append replaced the head.

**Fix.** Such a commit gives `ESTALE` if the head has moved, also by the host's own moved append. A truncation to 0
still replaces the head, as it removes the rows on a local disk. So does the first commit of a file that was created
with `O_TRUNC`: two ranks that both write `config.json` beside their logs must not fail.

**Cost.** `ESTALE` and a draft where the commit used to succeed.

**Test.** `test_overwrite_of_a_log_that_lacks_rows_gives_estale`, `test_overwrite_of_a_current_log_succeeds`.

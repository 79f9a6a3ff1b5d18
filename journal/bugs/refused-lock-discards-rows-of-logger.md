# A refused lock made a logger lose its rows

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** Under `conflict=append`, a `flock` on a log gave `ESTALE` while another process opened the log. A logger that took no lock then lost 96 of 100 rows,
and each of its writes succeeded.

**Cause.** The lock call takes its key before it validates the base, and a writable open makes the file's commits conditional on that key. The refusal released the key as
after a failed flush, which leaves dirty changes conditional on it for good.

**Fix.** The refusal removes that condition if the key was taken for this request, since no lock was granted under it. It has no cost.

**Test.** `test_refused_lock_keeps_the_rows_of_a_logger`.

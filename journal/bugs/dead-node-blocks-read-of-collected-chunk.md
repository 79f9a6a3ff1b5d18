# A read of a collected chunk blocked beside a dead store node

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** With one of three store nodes dead, a slow read overlapped commits of its own host and a collection. It blocked for
`mount.io_timeout` and gave `EIO`. A second read succeeded at once.

**Cause.** The read had resolved its range to a chunk that was then released and deleted. With a silent node, a missing chunk is only
unavailable, which is retried until the deadline. The read resolved its range again after every other error.

**Fix.** The first attempt of a read ends after 20 s, and the next resolves the range again. Cancelling reads at each commit instead would
download data twice in normal operation.

A chunk that was both released and collected during the second attempt still gave `EIO`. A commit or a discard of the file now interrupts
that attempt, and the read starts over with one of 20 s. The eighth attempt is the last, and nothing interrupts it.

**Limit.** From reading: a background fold, which releases overwritten uncommitted chunks, interrupts no attempt.

**Cost.** A read in an outage fails up to 20 s later, and a fetch that needs more than 20 s starts again once. Each of up to three commits or
discards of the file on its host starts such a read again.

**Test.** `test_read_of_a_collected_chunk_is_resolved_again_beside_a_dead_node`.

# Concurrent closes deadlock a mount at its limit on tasks

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** No call returns, also after the limit is raised.

**Cause.** Each close keeps its thread while it waits for a barrier, whose requests no thread is left to read.

**Fix.** **Open; no fix was built.** The last reader must never wait for another request.

**Test.** `test_concurrent_closes_end_at_the_limit` in `tests/integration/faults/test_task_limits.py`, an expected
failure.

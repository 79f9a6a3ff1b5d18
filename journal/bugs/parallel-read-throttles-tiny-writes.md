# A parallel read slowed all later tiny writes

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** After any read with 8 or more threads, 200,000 tiny writes took 200 s and not 4.

**Cause.** A FUSE thread [pauses after a small write](../tiny-writes.md) while 8 others wait for a request. One counter served both mounts, so the idle threads of the
backing mount made every thread of the outer one pause.

**Fix.** Each connection has its own `WorkerLimit`. The counter `worker_pauses` shows the pauses.

**Test.** `IdleThreadsPauseOnlyTheWorkersOfTheirOwnConnection`.

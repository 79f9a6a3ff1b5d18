# Concurrent closes deadlock a mount at its limit on tasks

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** No call returns, also after the limit is raised.

**Cause.** Each close keeps its thread while it waits for a barrier, whose requests no thread is left to read.

**Fix.** `WorkerPool` replaces libfuse's loop, which does not say that a thread was refused and cannot reserve any. The pool keeps one thread
to read and one for each `RequestClass`, and queues a request that would take another class's thread. So what a handler waits for can run.
Page reads and writeback are never queued: they wait for no request, and before Linux 6.16 an `fsync` relies on their order.

Requests of one class can still wait for one another, as lock waits do. Once its queue has not moved for `mount.io_timeout`, a call gives
`ENOLCK` or `ENOMEM`. A close, an unlock and a release are never refused, since their handlers decide what is committed. After a refused thread,
idle ones exit at once, which leaves tasks for the helper.

| Rejected | Why |
|---|---|
| An error for each request that finds no thread | A refused FLUSH would hide a killed writer, and closes that only need to wait would fail |
| Only a reserved reader | The barrier also waits for the `write` or `fsync` that holds the inode lock, and those need threads |

**Cost.** 14 threads from the start, most of them asleep.

**Tests.** `test_concurrent_closes_end_at_the_limit` and `test_lock_waiters_do_not_take_the_thread_of_the_unlock` in
`tests/integration/faults/test_task_limits.py`.

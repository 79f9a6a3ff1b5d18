# Blocked writers end a mount whose address space is limited

**Found by** a model that tested release 0.3.0 without having written it, from a limit that the manual admitted.

**Symptom.** Under an `RLIMIT_AS` of 2 GiB and a stalled store, 1,500 threads each wrote 1 MiB. The mount ended with `std::bad_alloc`, and
another job's unsynced write was lost.

**Cause.** Each blocked write holds a thread and its request buffer, and nothing bounds their number.

**Fix.** Once three quarters of `RLIMIT_AS` are in use, `WorkerPool` starts no thread beyond 64, and queues the requests. From seven eighths on, a
queued write waits in a memory file (`SpillFile`), which takes no address space. It fails with `ENOMEM` only if that file cannot take it. A fixed bound on blocked writes was rejected: it would fail jobs on a
mount with no limit.

**Limit.** An `RLIMIT_AS` below the documented sum of the mount's buffers can still end it. A handover is refused while that file holds over 8 MiB.

**Unexplained.** In one run of an earlier test on a crowded machine, the mount ended with no limit set. It logged nothing, and the kernel reported
neither a fault nor a lack of memory, which suggests SIGKILL. `kill` accepts any thread's ID, so with 900 threads and a `pid_max` of 32,768, about 3%
of the machine's stale process IDs named this mount. That remains a guess: no sender was found, and no later run repeated it.

**Test.** `test_blocked_writers_do_not_end_a_mount_with_an_address_space_limit`.

**Failed attempts.** The first version refused those writes with `ENOMEM`, also on a healthy store, as a model that tested it found. Accepting a larger
queue in the heap brought the abort back, and one of 8 MiB still failed 122 to 254 of 400 small saves that 0.3.0 completed. See also
`test_small_saves_to_a_healthy_store_succeed_near_an_address_space_limit`.

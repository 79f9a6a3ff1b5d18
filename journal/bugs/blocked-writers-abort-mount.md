# Blocked writers end a mount whose address space is limited

**Open.** Found by a model that tested release 0.3.0 without having written it, from a limit that the manual admitted.

**Symptom.** Under an `RLIMIT_AS` of 2 GiB and a stalled store, 1,500 threads each wrote 1 MiB. The mount ended with `std::bad_alloc`, and
another job's unsynced write was lost.

**Cause.** Each blocked write holds a thread and its request buffer, and nothing bounds their number.

**Partly avoided.** With the default of serialized writes, each file has at most one blocked write, so it now takes that many files, or
`mount.parallel_writes`. An error for writes past a limit was not tried: it would fail jobs that survive such a stall today.

**Unexplained.** In one run of the test on a crowded machine, the mount ended with no limit set. It logged nothing, and the kernel reported neither
a fault nor a lack of memory. Nine other runs did not repeat it. Process IDs were being reused quickly, so a signal for another process may
have hit one of its 900 threads; that is a guess.

**Test.** `test_blocked_writers_take_a_bounded_address_space`, an expected failure.

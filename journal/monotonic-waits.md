# Timeouts use the monotonic clock

**Problem.** `TimedMutex` polled on the wall clock, so a backward step delayed timeouts and cancellation.

**Wrong guess.** That passing a steady deadline to `std::timed_mutex` would do. The binary imports `pthread_cond_timedwait` and `pthread_mutex_timedlock`, and neither of their `clock` variants: built
for a glibc before 2.30, libstdc++ converts every steady deadline to the wall clock. So each condition variable and sleep had the fault too.

**Decision.** `ConditionVariable` wraps a `pthread_cond_t` with `CLOCK_MONOTONIC`, and `TimedMutex` and `sleep_unless_stopped` are built on it. Waits on a `std::future` still use the standard library.
No test steps the clock, since that would disturb the whole machine.

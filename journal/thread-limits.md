# When a thread cannot start

## Problem

`ThreadPool::submit` let `std::jthread` throw, so a limit on tasks or address space aborted the mount and lost its unsynced
writes. Event loops also started their thread with their first task. No pool thread ever exited.

## Options for a refused thread

| Option | Why not |
|---|---|
| Return an error from `submit` | No caller has anything better to do than wait |
| Run the task in the caller | Callers may hold locks, and the task may block for minutes |
| **Queue it for the threads that exist** | Chosen. A pool starts one thread in its constructor and keeps one, so there always is one |

If even that first thread was refused, `submit` retries, and `run_parallel` runs in its caller.

## Idle threads

A thread exits after 30 idle seconds. With one condition variable the waiters take turns, so a light load would keep them
all. Each has its own, and the last to become idle is woken first. After cloning 80 million extents, a mount fell from 173
threads to 46.

## Address space

That alone passed a test with 64 writers under an 8 GiB `RLIMIT_AS`, but by luck: the mount had mapped 8,171 MiB, and the
next failed `malloc` would have ended it. Nearly all of that was glibc's reservations, 64 MiB for each arena and 8 MiB for
each stack. Under such a limit, stacks are now 1 MiB and the arenas get an eighth of it. The same test maps 1,378 MiB, and
passes with a limit of 1 GiB too. A failed allocation still ends the process.

## FUSE threads

Queueing alone deadlocks these, because requests wait for one another. They have [reserved threads](bugs/thread-limit-deadlocks-closes.md).

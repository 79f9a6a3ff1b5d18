# Reading /proc about a thread that waits for us

## Problem

A FUSE request names a thread and little else. The mount reads `/proc` to learn which call the thread is in, how its process
ends, and who else holds a file. Six files did so, with three parsers of `maps`, three directory listers and two parsers of
`stat`, each with its own assumptions about the kernel. Four assumptions were wrong.

| Assumption | What the kernel does | Effect |
|---|---|---|
| A refused read takes no lock | Yama logs each refusal with the target's command line, which it reads in the refused thread, under the target's mmap lock | A page read waited for the lock, whose holder, an `mmap`, waited for the page. The job ignored SIGKILL and `ps` hung. It took only a non-root mount on Ubuntu |
| `syscall` shows the call that sent the request | An io_uring worker keeps the registers of its creator for ever. An ordinary thread runs deferred ring operations on its way back from any call | A worker's open looked like `stat`, got a cached name, and overwrote a file that another host had renamed |
| The numbers are those of x86-64 | They are those of the ABI through which the call entered | An i386 `truncate` returned before its commit |
| A process's descriptors are in `/proc/PID` | Not once its main thread has exited | A child's duplicate was missed, and an empty head was published |

`base/procfs` is now the only reader, and its header says which lock of the inspected process each function can wait for.

## Yama

| Option | Result |
|---|---|
| Remember the first refusal | The first one can be the one that deadlocks |
| Read on another thread, with a timeout | Ends the deadlock, but costs a thread switch for each path component, and still fills the kernel log |
| Predict the refusal from `ptrace_scope` and CAP_SYS_PTRACE | **Chosen** |

The prediction is never too hopeful. A target outside the mount's user namespace is refused by the capability check, which comes
before Yama and logs nothing. It is too careful for a job that has called `prctl(PR_SET_PTRACER)`, which is now treated like
its neighbours. The scope is read again before each access, because configuration management may raise it under a running mount.

## Which ABI

`/proc` does not say. The ELF class of the program and the size of its stack pointer both miss `int 0x80` in a 64-bit process. The
instruction before the program counter is exact, but reading it takes the mmap lock, as in the deadlock above.

The request settles it. Number 92 is `chown` on x86-64 and `truncate` on i386, and only one of them changes a size. Going through
each pair of numbers for each kind of request left one that matters: in a lookup, 21 is `access` or i386's `mount`. The second
argument tells them apart, a mode below 8 or an address. i386's `stat` calls get fresh names, which costs only time. Calls
of the x32 ABI, and 32-bit calls on other architectures, count as unknown.

## Kernel workers

`PF_IO_WORKER` in `stat` would cost a second file for each path component, and a thread name can be set by anyone. The kernel
clears the program counter of a thread that never returns to user space, and that is the last field of the line already read.

A deferred ring operation on an ordinary thread has a real program counter. Its opens and renames go to a worker, but its reads
need not. After a `read` into a shared mapping, the mount would take that mapping for the buffer of the ring's read and write the
wrong file's bytes to it. It now checks that the call's descriptor is the file being read. This fault was found by reading, and the
first test missed it: a thread that is mostly in user space runs the ring's work after a timer interrupt, with no call number.

## A scan that does not end

The scan for a file's descriptors and mappings gave up after 5 s and left the host on its old revision. With 3,000 processes and
32 opens at once, 24 opens were stale, and their commits undid another host's. Now the descriptor tables of the openers and of the
last known holder are read first, which took `stat` behind an open file from 1.9 to 3.5 s down to 0.01 s. One pass answers every
lookup that arrived before it began. After 30 s the lookup gives EIO, and a killed caller stops waiting at once.

The scan cannot go: RELEASE does not tell a mapping from an inherited descriptor, and only the second may hold a host back.

## Without CAP_SYS_PTRACE

The wait status of another user's process then reads as 0. The first rule took `PF_SIGNALED` for a death, but a normal exit sets it in
every other thread, so 60 of 60 threaded jobs lost their output. A fatal signal that dumps no core stays in `ShdPnd` during the
exit, and that is the evidence now. The thread that closes the descriptors may block it, as helper threads do, so the main
thread's mask counts too. A crash leaves nothing pending and commits, which the mount says at its start.

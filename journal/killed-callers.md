# Ending a killed caller's request

## Problem

Once the mount has read a request, the kernel waits for the reply even after SIGKILL. In an outage a killed reader
therefore lived until `mount.io_timeout`, five minutes, and kept its GPU.

## Options

| Option | Result |
|---|---|
| Act on FUSE's INTERRUPT | It does not name the signal, and a `close` that a handled signal interrupts cannot be repeated. It is sent once, so a SIGKILL after a handled signal is not announced |
| Reply `EINTR` from a watchdog and let the handler go on | Needs no change to the handlers, but a write or a rename would apply after the kernel has released the inode lock that orders it |
| Poll `/proc/TID/status` and stop the request's token | The handler ends as it does after a timeout, a path that is tested already. **Chosen** |

A request is polled only after it has lasted for one period of 100 ms, so fast requests cost an allocation and two
uncontended locks.

## Which signals are fatal

The first version believed that every fatal signal shows as a pending SIGKILL of each thread. The kernel makes that conversion
only if the signal dumps no core and some thread has no signal pending. So SIGQUIT, SIGABRT, and SIGTERM after a handled Ctrl-C
all waited for the outage to end. The watchdog now does the kernel's own calculation: a pending signal is fatal if it is not
blocked, ignored or caught, and its default action ends the process. Only SIGKILL counts for a traced process and for the first
of a PID namespace, which can survive the others.

## SIGKILL during an exit

A process that leaves its files to `exit` waits there for their commits, and the kernel drops every signal to an exiting process
(`prepare_signal`). Nothing becomes pending, and no INTERRUPT is sent. With 4 s of store latency, such a process outlived its
SIGKILL by 7.5 s; in an outage it would be five minutes per file.

| Option | Result |
|---|---|
| State the limit | Honest, but the job keeps its GPU |
| Let every exit wait for 1.5 s at most | A job would end with status 0 before its commit, and the next stage on another host would read the old checkpoint. A slow store would cost a right answer, not just time |
| Wait only while uploads make progress | The same wrong answer, after any pause of the store |
| Read the `signal_generate` tracepoint, which records dropped signals too | An exit waits until someone really kills it. **Chosen** |

The mount opens one perf event per CPU, filtered in the kernel to dropped SIGKILLs. They stay open, because opening them when an exit
turns out slow would miss a signal in its first 200 ms. On 32 CPUs, in three alternating runs, the start took 83 to 107 ms
against 80 to 98 ms. The stop took 118 to 146 ms against 23 to 31 ms, but no longer than before while another mount had the
tracepoint open. It needs CAP_SYS_ADMIN and the host's PID namespace. Other mounts keep the limit, and log it.

The watchdog remembers the killed threads, or each further descriptor would cost two more polls. It also has to ignore the SIGKILL
that a normal exit makes pending in its own threads. The process's locks are released only after the commits that it left running.

## What cannot be ended

- A wait that the kernel does not allow to be interrupted and that is not the caller's own request: the inode lock behind
  another process's `fsync`, and page writeback, whose requests name no process. Failing writeback would lose stores.
- A caller outside the mount's PID namespace, whose requests have thread ID 0.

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
uncontended locks. Any fatal signal shows as a pending SIGKILL of each thread.

## What cannot be ended

- A wait that the kernel does not allow to be interrupted and that is not the caller's own request: the inode lock behind
  another process's `fsync`, and page writeback, whose requests name no process. Failing writeback would lose stores.
- A caller outside the mount's PID namespace, whose requests have thread ID 0.

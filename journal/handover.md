# Handing a live mount to a new process

On 600 hosts some job is always running, and a restart of a mount ended its handles, its mappings and every bind mount in a
container. So a release could not be rolled out, and a crash cost each container on the host, not only the open files.

## What moves

| Option | Verdict |
|---|---|
| Commit everything, then pass only the handle numbers | Publishes half a checkpoint |
| `exec` in place | Keeps the process ID, but a binary that fails to start leaves nothing to go back to |
| Copy the staged bytes | Works during a store outage, but uploads in flight change the layers under the copy, and up to `staging_size` is copied while calls wait |
| Upload the staged bytes without a commit, and pass references and pins | Chosen. That upload starts within seconds anyway |

The new process takes the old one's registration and lock holder, so no key in etcd changes and no other host can notice.
The old one stops deleting pins before it saves; the new one starts only when it is told that it owns the mount. The old
process decides that alone, so a timeout cannot leave two owners.

The state is about 35 classes. One function per class both saves and loads, and structs are carried field by field through
Boost.PFR, so a new field cannot be forgotten; for classes, a test compares the members with the codec. Fields are named.
One that the loader does not know refuses the handover, which turns a rename or a downgrade into a message and not into
lost state. Policies added six class members and a timer while this was being written.

State that is easy to overlook: the lookup record between the LOOKUP and the OPEN of one system call, the remainder of a
`write()` that the kernel has split, and the page cache guard's stale ranges. A handle's number was its address, which means
nothing in the next process and can collide there; its top 16 bits now name the process that made it.

## Reaching an idle instant

Not reading further requests deadlocks: a close waits for its barrier, which waits for the rest of a `write()`. Requests are
therefore ranked by what they can wait for, and one is served only while a higher rank runs. The others are read, held and
passed on as bytes; both processes share one device, so the new one can answer them. If a round of half a second does not
reach idleness, everything held is served, and later rounds are longer.

A blocked lock call never ends by itself. Answering EINTR does not restart it, because with no signal pending the kernel's
restart code would reach the program. It is cancelled inside the mount and held like any request, with its INTERRUPT. The
first version counted those waiters as background work, which kept them from being cancelled: the test with a waiter ran
into the 60 s timeout, and the old process went on, as it should.

In the history checker, with killed writers, store nodes and etcd members beside them, 81 handovers gave no violation and no
refusal. Draining took 92 ms at the median, 264 ms at the 90th percentile and 1.5 s at most.

## The pause

[Upgrading](../docs/upgrading.md#a-mount-under-running-jobs) has the figures. The wrong guess was that only dirty data
matters. With 20,000 closed files that the kernel still knew, the freeze took 298 to 516 ms in place of 4 to 11, on a machine
with a load of 130 on 32 cores. A dataset of a million files would have stopped a host for many seconds. Invalidating their names
would detach whatever is mounted on them. A reconfiguration that changes nothing makes the kernel drop exactly the unused
ones, so the new process does that first if there are more than 10,000. The freeze then took 4 to 6 ms. The writer at full
speed waits for its backlog, and once took 1.4 s in the earlier run.

## After a crash

A bind mount lives as long as its FUSE connection, so the barrier helper, which already outlived the daemon to abort that
connection, now keeps it. It holds a clone of the device and not a duplicate: requests that the daemon had read fail only
when the daemon's device closes. It answers ENOTCONN, since even a killed caller waits for its FLUSH. A daemon thread that
was invalidating pages can wait for such a request and so never exit; the helper [answers them](bugs/rootless-mount-crash-blocks-callers.md).

The next daemon numbers its nodes from a new range, so every file gets a new kernel inode and page cache, and requests for
old ones are refused before any handler sees them. Directories must keep their numbers, since any may be the root of a bind
mount; the daemon records them in a memory file that the helper also holds. The helper drops the pages of files that were
open for writing, which may show lost writes. It leaves those of other files, so a mapped model keeps working.

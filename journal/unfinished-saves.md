# Only a requested flush moves the head

[A later decision](killed-writers.md) narrowed the rule for killed writers, and replaced "living writer" as defined here.

## Problem

The kernel sends the same FLUSH for every descriptor that goes away, and the mount committed on each. So a killed job
published half its deltas, `subprocess.run` published its parent's half-written file, and `cmd > model` published an
empty one. The tests had met this early, and worked around it with a fork server. A failed close was retried in the
background, so a job that saw EIO and was requeued applied its step twice.

A FLUSH carries a thread ID and a lock owner, and nothing about why it was sent or whether it is the last.

## Who is closing

| Option | Verdict |
|---|---|
| Commit at RELEASE, which is the last close | It is asynchronous and has no reply: `close` could promise nothing |
| Scan `/proc/*/fd` at each close for other holders | Linear in the host's descriptors, on the main job's path |
| Compare lock owners | OPEN, truncations and page-cache writes carry none, and a later process can get the same value |
| Record the process of each open and write, and compare it with the closer's | Chosen |

The last option needs one read of `/proc/TID/status` for each writable open, each close, and each thread's first write.
It rarely needs more, because of one observation: **a process that has sent no FLUSH since its last write still holds
the file.** The child of `subprocess.run` is therefore ignored without looking at its parent. Descriptor tables are read
only for a process that has closed something since, and only after a failure or for a file that is dirty and empty.

Without `/proc` (a caller outside the mount's PID namespace) the lock owner of direct writes still tells a child from
its writing parent, and an empty file waits for RELEASE. A death cannot be seen there. Treating every such close as a
death would break promise 1 for all of them, so it commits, and the mount logs the limit when it starts.

## Files in /proc that can deadlock

An exec closes descriptors while it holds a lock that `stat`, `maps` and `syscall` need, at least on older kernels. A
FLUSH handler that read one of them would wait for its own reply. `status` and `fdinfo` need no such lock, so the
handler reads only those, and `stat` only when `status` shows that the address space is gone. `maps` is read on a
background thread, for which the handler waits with a timeout. This comes from reading the kernel; it was not provoked.

The first plan for finding a duplicate in a child, as `Popen(stdout=open(...))` leaves, used
`/proc/PID/task/TID/children`. The development kernel does not have that file, so the parents come from every `status`.

## Who counts as a living writer

| Candidate rule | Counterexample |
|---|---|
| Any process with a writable handle | An idle `r+` handle publishes a dead job's half at its close |
| Any process that changed the file | The shell of `sh -c 'cmd > model'` truncated it |
| Any process that wrote | A second job that has only truncated so far loses its truncation, and commits its bytes over the old base |
| Wrote; or truncated through a handle that the dead writer did not share; or has a shared writable mapping | Chosen |

Writeback does not say whose stores it carries. A process that has stored and unmapped but not closed looks idle, so a
discard that drops any written-back page revokes every `O_RDWR` handle. The general rule is that no handle survives the
loss of a change that may have been its own.

dash opens a redirection itself, and bash in the child. A command that is killed before its first write is thus an
opener under bash, and a mere inheritor under dash, where the shell would go on to publish the empty file. The handle
remembers a killed inheritor only between the close of a duplicate and the first write, so that a terminated data loader
worker does not fail its parent's save.

## Which lock marks a database

Any `fcntl` lock, or only one on part of a file? SQLite locks single bytes. A training job that calls `lockf` to keep
other hosts out locks the whole file, and has no recovery. So only a partial lock counts.

## Discarding in place

New opens could have got a new kernel inode, with the dead writer's file left to its handles. But a reader that is open
through the death must stay at one revision with later opens, and its kernel inode cannot be exchanged. So the overlay
returns to its last commit in place and hands the changes to a background task. The killed process waits for neither
the draft nor, beyond one second for all its files, the commit of an append.

## What it costs

After `umount --lazy` the barrier cannot reach the mount, so the close of a file that other threads wrote fails. The
retry used to commit it anyway; now it is a draft.

One read of `/proc/TID/status` took 20 µs of CPU from Python on the development machine. A unit test checks that a delta
cycle with a subprocess reads no descriptor table.

## What the tests found

Of 52 live cases that were run against the previous commit rule, 37 failed. The first run of the new rule failed only at
shutdown: a wait with no deadline spun while holding its mutex, because this libstdc++ converts a steady deadline to the
system clock, and the maximum overflows.

The test for an fsync that joins a late retry could not be kept as it was. It reopened the file during a partition,
which only adoption had made possible. Its replacement holds the failed close's commit in a proxy, and found one more
fault: if that commit applied while a reader kept the host at the old base, the base lost its pin, and every flush
failed until the reader closed. The overlay now pins that base again from the history.

An independent reading found two more:

- `fdinfo` names a descriptor's mount by an ID that `mountinfo` no longer lists after `unshare --mount` or `chroot`. The
  holder then seemed to have closed the file, and the exit of its first child published the empty file of
  `unshare -m script > model`. An unlisted mount now counts as ours; inode numbers are random, so they decide alone.
- A mapping with no descriptor kept a killed process's changes, as a living writer should, but its `munmap` then counted
  as that writer's departure, and everything became a draft with no error. The killed process only had to have the
  file open for writing. That RELEASE now commits.

A rename is not a flush. A program that renames its temporary file over the model before it closes it shows other hosts
an empty model until the close. NFS writes back before a rename, but here that would block a rename behind a stalled
upload, and let log rotation publish half a save. The manual says to close first.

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

### The form of the state

The first form was an archive of the object graph. Each of 35 classes befriended a codec that saved its private members under their
own names, and the archive followed pointers. That was short, but it made 141 private members a wire format: a rename refused
the next live upgrade, and no test said so.

| Option | Verdict |
|---|---|
| Keep the archive, and give each member a fixed name | Still 41 friends, and the format is nowhere to be read |
| A schema language, such as protobuf | A new build tool, and a second copy of `Inode`, `FlushState` and every other plain struct |
| One plain struct, with an index in place of each pointer | Chosen |

`fuse::MountState` has the nodes, handles, pins, uncommitted trees, flush states and locks. Each class copies its part in
`export_state()` and `import_state()`. An `ObjectTable` for each type numbers the shared objects, so the export saves users before
what they use, and the import goes the other way. It is more code than the archive, since each member is now named three times.

Plain structs such as `InodeState` are part of it as they are, so a new field of one cannot be forgotten. A few of them also have a
pointer, such as the pins of a `CommitRequest`. The export moves that into an index beside the struct, and the encoder refuses a
pointer that is left. For classes, a test compares the members with the export function.

The encoding is unchanged, because the files of `GrantDirectory` have it too. Fields are named. One that the input lacks keeps its
default, and one that the reader does not know refuses the handover, which turns a downgrade into a message and not into lost state.
A test lists every field, type and enumerator of the struct, and compares that with the list of its version and revision. One
number would not do: each release adds fields, and each new version is a cold restart. So an addition raises only the revision, and
the test checks that every earlier list of the version is still contained in the new one. It cannot see a change of meaning.

### What is easy to forget

The state includes the lookup record between the LOOKUP and the OPEN of one system call, the remainder of a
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

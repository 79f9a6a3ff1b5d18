# Recording who made a commit

`log` named only the host. On a shared cluster that does not say whose job replaced a checkpoint or left a draft, and
nothing listed a file's holders, the drafts of a run, or the directory whose history fills the store.

## When to read the process

| Option | Result |
|---|---|
| At the commit | Too late for the case that matters most: a killed process has dropped its address space, and so its arguments and environment, before its FLUSH. A draft or a periodic commit has no caller at all |
| At the first write | `cmdline` and `environ` take the mmap lock, whose holder may wait for that write ([reading /proc](reading-proc.md)). Writeback has no caller |
| At the open, on the request's thread | CREATE holds the directory's lock and a truncation the inode's, so an unbounded wait would block other processes |
| **At the open, on a pool thread, for at most 200 ms** | Chosen. It starts before the open's etcd request and is collected after it |

The five files take 42 µs to read from Python. We therefore cache nothing per process: a cache would need the start time to
detect a reused PID, which is one more file, and would miss an exec. In three runs of 500 alternating opens on an overloaded
machine, the median open took 14.4, 13.3 and 13.4 ms read-only, which has no lookup, and 15.0, 13.1 and 13.8 ms for writing:
no difference above the noise, which was too high to show a cost of microseconds. A write compares two pointers under a mutex
that it already held. A commit adds about 100 bytes to each of its three records, and no request.

The author is that of the last change and not of the last open, or a monitor that opens a checkpoint `O_RDWR` would be
blamed for the job's draft. It lives in the write pipeline, so discarded changes take it with them, and the handover carries it.

## What to store

A whole command line was rejected: `--hf-token=...` is visible in `ps` on one host while the job runs, but a log is readable on
every host for as long as the revision lives. No list of secret option names is complete. The task's name alone is useless,
because every job is `python`. So the rule lists what is allowed: the executable, and an interpreter's script or module. The
search stops at the first option that may take a value, since `bash -c "TOKEN=x ./save.sh"` also ends in `.sh`.

The cgroup precedes `SLURM_JOB_ID`, because it survives `env -i`. For a pod the order is the reverse, because the cgroup has
only a UID. The user's name is resolved by the command and not by the mount, where a slow directory service would delay opens.

## The listings

`holders` reads keys that already existed. It asks through the file's directory: a query on the file needs an open, which
would list the asking host every time. Pins are per host, and so are its rows.

`drafts` and `du` walk the tree in the command and open each file. A walk inside the mount would save a pin per file, but
would have to repeat the kernel's permission checks. `st_blocks` is no answer for space: it omits history and compression, and
counts a clone twice. `du` instead unites 64-bit fingerprints of chunk keys, and compares each revision with the previous one,
so that shared subtrees are read once. Neither was timed on a large tree.

# One etcd request for a whole path

## Problem

With [no cached names](path-resolution.md), reading an unchanged file at depth 5 cost five lookups and a pin. 600 hosts
that read a dataset that way would overload the etcd that the checkpoints need. A stale name stays forbidden.

## Options

A read of etcd may answer any request of a call that began before it. So the first lookup could read the whole path, but a
request does not say to which call it belongs.

1. **Answer from a cache, and verify the names in the pin's transaction.** A walk can end without an OPEN, at a directory
   that the caller may not search or at a mount point. Nothing would verify it then.
2. **Take a lookup for part of the same call if it continues the thread's last one.** After a walk that ended early, the next
   call can enter at that directory through a descriptor. Comparing the registers and the path's text narrows this to a
   symlink or mount that changes outside the filesystem, but does not exclude it.
3. **Count context switches.** A thread can return and call again without one.
4. **Make a directory rename wait out a short cache before it returns.** A third host sees the rename earlier and can tell
   the first. And 0.2.0 would not wait.
5. **Count the thread's returns from system calls**, with a perf counter on the tracepoint `raw_syscalls/sys_exit`. An equal
   count means the same call.

Option 5; the others were not built. The path is read from the caller's memory, and the inode of each name is predicted from
earlier lookups. Both are only guesses: the transaction reads every entry, and its result ends at the first wrong one.

## What can go wrong

- **A counter that has stopped looks like one long call.** Its thread may have ended and left its ID to another, and a BPF
  program on the tracepoint can drop its events. So each reading also checks that the thread has run, that its `/proc`
  directory exists, that no program is attached, and that the registers are equal.
- **The pin now precedes the last lookup**, so the kernel inode that remembers the host's newest base may be replaced in
  between. A later open would join the older base. The pin is dropped if the host has opened or committed the file since.
- **The pin makes the reads part of an update**, which etcd applies serially. Counting the 1,000 class directories of a
  dataset does not belong there. The count is cached under the revision of the directory's mtime key.
- **A registered tracepoint slows every system call of the host.** Only a thread with 64 lookups in 10 s gets a counter, and
  it loses it after 10 s with fewer. So one `cat` for each file gains nothing.

At first every lookup counted, so `rm -r`, whose paths have one component, enabled the tracepoint and gained nothing. Now only a
lookup counts that another request of the call will probably follow: that of a directory, or that of a read-only open. Whether 64
saved requests outweigh the cost depends on the host's rate of system calls, which the mount does not know. Hence also
`mount.path_prefetch`.

Writable opens still pin in OPEN. A rename prefetches along its first path.

## Results

A second read of 50 files at depth 5 made 1.2 requests per file, background requests included, against 6 to 9 before. A name
that is not among the host's last 16,384 needs one more read; that was not counted.

`python -m bench operations --groups deep-paths listings --directory-size 5000`, three alternating runs on the shared 32-core
machine at a load of 95 to 176, on tmpfs. "After" has all other changes since 0.2.0 too.

| | 2b1ef4a | After |
|---|---|---|
| Read a file of 64 KiB at depth 5, warm, ms | 27.4, 36.1, 24.5 | 9.6, 9.8, 7.4 |
| The same, cold | 36.5, 46.1, 32.3 | 20.8, 22.6, 14.6 |
| `cp -r` of 300 such files to depth 5, s | 16.6, 16.1, 12.3 | 9.7, 9.5, 6.2 |
| The same to depth 2 | 10.9, 11.4, 8.4 | 8.4, 8.5, 6.1 |
| `ls -l` of 5,000 entries, cold, s | 1.8, 1.4, 1.8 | 5.0, 1.7, 1.4 |

The target of half the time is missed for both commands. `cp -r` still takes five serial steps per file: the path, the create,
two puts and the commit. `ls -l` does not use the prefetch, and still pays a FUSE round trip per component; its run of 5.0 s is
unexplained. Letting the kernel cache listed names would remove those trips, but a rename would then use a stale name.

The tracepoint's cost, as CPU time per `getppid`, in ns:

| No counter | A counter on another process | A counter on this thread |
|---|---|---|
| 203, 259, 267 | 281, 277, 309 | 421, 425, 442 |

# One kernel inode per base revision

## Problem

The kernel caches a size and pages per inode, and offers no way to replace both atomically. With one inode per file,
an `O_APPEND` write after a remote commit lands at the old size, and a mapping can mix pages of two revisions.

## Options

1. Invalidate the inode when a newer head is seen. Invalidation races with the open that needs it, and blocks on page
   locks.
2. Cache nothing (timeouts of zero). Every path component of every call costs an etcd round trip, and a commit between
   the lookup and the open still leaves a stale size.
3. A node stands for a file at one commit. OPEN on an outdated node returns ESTALE, and the kernel looks the name up
   again and gets a new node.

Option 3. It also lets pages stay cached across opens, since a node's pages can never be stale.

## The kernel retries only once

On a hot file the head can move again between the second lookup and the second open, and the application would see
ESTALE. So the mount remembers which thread got ESTALE, and that thread's next lookup opens the file itself.

A first sketch had that lookup hold only a pin. That is not enough: another thread can look up a still newer node and
open it first, and a host must not have two bases of one file. The reservation is therefore a real handle, which makes
every lookup resolve to it. It expires after 2 s, for retries that never reach OPEN.

GETATTR never returns ESTALE. It would use up the one retry of an open, and a plain `stat` would leave a reservation
behind that hides remote commits.

## Names

An open checks, in the transaction that pins the head, that the names by which the kernel knows the node still lead to
its inode. Without this, "write a temporary file and rename it" on one host stays invisible to an open on another for
the second that the dentry is cached.

A commit whose inode is gone goes to the file that now has its name. That is right after a remote rename-over and
wrong after a local one, and the two look the same in etcd. A mutex per name, held across both the rename and the
commit, tells them apart.

## Threads

The first plan was that a waiting request holds no FUSE thread, because ten closes on ten threads had starved the barrier.
Continuations would need a copy of each write that waits for staging space. libfuse starts a thread whenever none is
idle, so raising its limit to the maximum removes the starvation: there is one thread per blocked application thread,
and the handlers stay straight-line code.

## What independent tests found

An independent test suite, written from the promises, broke the first version in these ways:

- **Any name that was looked up stuck to the open file.** A host held `model`; another rotated it to `backup` twice; an
  `ls -l` in between taught the node the name `backup`, and the commit then overwrote the backup. Only names that the
  file was opened by now stick, or receive a commit.
- **`ATOMIC_O_TRUNC` was a wrong guess.** It was chosen because the separate request cannot be told from `truncate(2)`,
  which must commit. But OPEN holds no inode lock, so the truncation tore running writes, and the kernel zeroed its own
  size later still. Taking the barrier in OPEN would fix only the first half. The separate request is exact, so it is
  used, and it counts as `O_TRUNC` if its thread has opened the file and `/proc/TID/syscall` does not say otherwise.
- **Giving a name up after ESTALE was not enough**: with only a reader on the removed file, `open(name, "w")` got the
  dead file. A writable open of an open file now checks that it still exists, and reads O_CREAT from the same place.
- **The last close was the last handle.** A reader kept a dead process's stores to a mapping uncommitted. It is now the
  last writer.
- **libfuse 3.18.2 built without `statx` never answers that request.** `stat(1)` and every Rust program, safetensors
  included, hung unkillably, while pjdfstest and fsx passed. The mount now rewrites the opcode so that libfuse answers
  ENOSYS.

## Later

A closed inode now moves to a new head in place, and the reservation is gone: see [path resolution](path-resolution.md).

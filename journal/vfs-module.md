# The mount's logic outside the FUSE handlers

## Problem

`src/fuse` had 3,086 lines and three unit tests, and most faults that the live tests found were in it. Its handlers
shared 21 public fields under a public mutex that was locked at 55 sites, and the last close was five booleans with no
list of legal states. One of them, `is_late_retry`, was set in three places and made an fsync succeed without moving the
head.

## Options

| Option | Verdict |
|---|---|
| Annotate the fields and keep the handlers | Clang cannot express "guarded by the mutex of the table that owns me", and the logic would still need `fuse_req_t` |
| One `Filesystem` class with a method for each request | About 1,500 lines in one class, or one class over several files |
| One class for each group of requests, over a table whose methods are atomic steps | Chosen |

`InodeTable` gives out copies of an inode's state and never its mutex. The state lives in the `KernelInode`, because
pointers to one outlive its table entry, and the only path to it is an accessor that requires the mutex.

The three things that only a kernel can do are interfaces: `KernelCache`, `WriteBarrier` and `ProcessInspector`. The
barrier takes a callback in place of a file, so it knows nothing about cuts.

## What changed on the way

- The old table counted handles, and kept a file alive for a background commit with a flag. One reference count covers
  both, and an open that waits for a pending RELEASE now waits for that commit too.
- The late retry was to be moved first and deleted later. It needed a flag in the commit path, the table and the
  committer, so it was deleted in the move; its four tests were the only ones that had to change.

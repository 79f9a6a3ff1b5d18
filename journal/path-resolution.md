# Resolving every path as it is now

## Problem

The kernel kept each name for a second, and an open checked only the last component. After one host rotated `current/`
to `previous/`, a write on another landed in `previous/` and destroyed it. A cached symlink did the same. Two hosts both
won `rename(pending/x, claimed/x)`: the loser's cached source and its fresh target were one inode, for which the kernel
returns 0 and sends no request. And a name that a file was opened by stuck to it even after it had moved, so one reader
of `latest` sent the host's next save into the backup.

## Options

1. **Keep the kernel's cache, and verify at the operation.** Make each update conditional on the entries of its
   ancestors, and return ESTALE so that the kernel walks the path again. A request does not say which dentries led to
   it, so a legitimate call through a working directory that has moved looks the same as a stale walk. Telling them
   apart needs a per-thread mark for "this is the retry", and a mark that outlives its call (the retry ended in ENOENT)
   lets the next stale walk through. A cached symlink that points out of the mount sends no request at all.
2. **Leases.** A directory rename announces itself, waits until the caches have expired, and then applies. The kernel
   starts a timeout when the caller wakes up, so a paused mount extends the lease, and every `mv` of a directory waits.
3. **No cache.** Right by construction, but `ls -l` pays one etcd read per component per entry.
4. **No cache in the kernel, and one in the mount for calls that only read attributes.** `/proc/TID/syscall` names the
   call. When it cannot be read the lookup goes to etcd, so a failure costs time and never the answer.

Option 4; the others were not built.

## Cost

Commit 307d16b against 6806c82, three alternating runs on the shared 32-core machine at a load of 120 to 165, store and
etcd on tmpfs. Medians of each run in ms, then etcd requests per call. "Depth" counts the directories in the path.

| Call | Before | After | Requests |
|---|---|---|---|
| `stat`, depth 0 | 0.002 to 0.003 | 0.024 to 0.028 | 0, 0 |
| `stat`, depth 3 | 0.003 to 0.004 | 0.089, 0.089, 0.210 | 0, 0 |
| open and close, depth 0 | 2.7 to 3.0 | 5.6 to 7.6 | 1.1, 2.1 |
| open and close, depth 3 | 2.7 to 3.2 | 12.2 to 16.3 | 1.1, 5.3 |
| The same at depth 0 after a remote commit | 10.0 to 10.5 | 6.5 to 6.8 | 3.5, 2.4 |
| create, depth 3 | 10.6 to 11.4 | 16.4 to 18.2 | 4.3, 7.4 |
| rename, depth 3 | 10.0 to 12.2 | 27.3 to 28.2 | 4.0, 10.0 |
| unlink, depth 3 | 5.0 to 7.0 | 16.0 to 16.9 | 2.3, 6.0 |
| `ls -l` of 200 entries, depth 3 | 44 to 54 | 90 to 126 | 7.3, 9.1 |

So a call pays one read per component. That is nothing in a delta cycle, and a real loss for small files deep in a
tree; calls relative to a directory descriptor avoid it. Reading the thread's whole previous path in its first lookup
would make it one read, but nothing proves that the later lookups belong to the same call. A [counter](path-prefetch.md) now does.

## The rename that sends no request

Fresh lookups were not enough. If the other host's rename falls between the two lookups of ours, both still find one
inode. Returning ESTALE from the second was the first idea, but the kernel swallows the error of a revalidation and asks
again, so the mount cannot know how many to return, and a `stat` might see one. The second lookup now returns a second
kernel inode for the same file. That is a valid answer to any call, and makes the kernel send RENAME, which etcd decides.

## One kernel inode per file after all

[The first design](kernel-inodes.md) gave each remote commit a new kernel inode. A bind mount of one file holds its
inode for good, so it got ESTALE for good. And the retry's reservation expired after 2 s, less than an etcd election, so
plain opens got ESTALE too.

A closed inode now moves in place. That had been rejected because the size and pages cannot be replaced atomically, but
with no handle there is nobody to see the steps: the first open drops the pages, and lets the barrier helper look the
inode up, whose reply sets the size that `O_APPEND` uses. Other opens wait for that. CREATE must not, because it holds the
directory's lock, which the helper's lookup may need; its own reply sets the size. ESTALE is left for a file that is
removed between LOOKUP and OPEN, and the retry's lookup then pins the head. That pin is used only if the file is gone
again, so it hides no commit and may live long.

A second kernel inode is still needed when the old one must keep its bytes: for a mapping without a descriptor, and for
the handles of a killed writer. A bind mount cannot switch to it, so through a bind mount such a mapping remains a handle.

After a rename over the file, a bind mount reads the old file's last revision from the history of the new one. Keeping
a pin was rejected: the mount is never told that a bind mount has ended, and the pin could hold 800 GiB for ever.

## Closed, but not released

RELEASE does not come while a mapping lives, and it queues behind page writeback, which a full store blocks for minutes.
Either held the host at an old revision. When a lookup finds that an open file is behind and all its handles have been
closed at least once, the mount now scans `/proc`. With no descriptor and no mapping that could be written, the old
inode is superseded. If the scan shows no mapping either, the handle may belong to a loop device or sit in a socket, so
the inode is superseded only while the kernel's background queue is congested. Raising `max_background` only moves the
threshold.

The scan runs on its own thread with a timeout. Reading `maps` waits for a process in `exec`, which waits for its
FLUSH, which may wait for a barrier, whose lookup needs the directory lock that the scanning rename holds.

Read-ahead delays RELEASE too: each request holds the handle, and `close` does not wait for it. This came with read-only
handles on the page cache, and was found by reading the two changes together. With stalled gets, an open after a remote
commit joined the closed file's old base, from which a writer would have undone that commit. A running page read now
counts like a congested queue.

# The memory of idle files

## Problem

A mount has about 2 KiB for each inode that the kernel knows, and the kernel forgets one only when the whole machine is short of memory. A walk over a million files cost 2 GiB for good.

## Options

| Option | Result |
|---|---|
| Allocate the tables of open files lazily | By the sizes of the structures it saves about half, and bounds nothing. Not built |
| Invalidate idle entries | `d_invalidate` also detaches what is mounted on an entry, and makes a working directory look deleted. The mount cannot see either. No |
| Reconfigure the mount, which shrinks its dentry cache | Safe, but it needs root and also frees the page cache of every closed checkpoint. **Chosen before Linux 6.18, beyond 250,000 nodes** |
| `FUSE_NOTIFY_PRUNE` | Drops the unused dentries of the given inodes, and nothing else. **Chosen** |

The kernel caches no name, so a dentry saves no request. All that an idle inode is worth is its page cache. Every 5 s the mount therefore prunes the closed nodes without pages that it has
not fetched for 5 s, beyond the newest 4,096. Of the files with at most 1 MiB of pages it keeps 100,000. A larger file stays, at 0.2% of its pages or less.

A walk still holds what it has seen in the last 10 s. Before Linux 6.18, a mount that is not root has no bound.

## Measurements

Four walks over 5,000 new empty files each. The mount's anonymous memory 20 s later, over that after the first walk: 2,037 bytes a file with release 0.4.0, and none now (27 MiB both times).
The path for older kernels was not run.

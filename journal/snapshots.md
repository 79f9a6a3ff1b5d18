# Snapshots of a directory

## Problem

History is per file, keeps 8 revisions, and goes with the file. A checkpoint is tens of shards, so nothing said which
revisions belong together, nothing kept the best one, and `rm -rf` was final. A manual backup keeps all of that, but for
the whole filesystem, and only an operator can restore it.

## Where a snapshot is stored

| Option | Why not |
|---|---|
| A tree of clones | Not one instant. Each file costs a new extent tree and five etcd keys: 6 s for the 64 shards below, against 0.1 s |
| A flag on history entries | Many transactions that race with trimming, and no names or modes |
| **An image root, as for [backups](backups.md)** | |

The pending root already makes a read at one sequence safe from collection, and the pin protocol's model covers that.
Two things are new, and have unit tests but are not in the model. The mark follows image roots inside an image, so a
backup retains a snapshot that is deleted later. An open pins its revision on condition of the root key, and renews
from that key after fencing.

A mount decodes a whole image and caches it, which is why a snapshot has at most 100,000 entries. Searching the pages in
key order would lift that limit, but each collection would still read them all.

## After the directory is removed

Identity by inode loses the snapshot at `rm -rf`, just when it is needed. Identity by path loses it at `mv`. The root
therefore stores the inode and name of every ancestor, and its path is computed when asked for: the present path of the
deepest ancestor that exists, then the stored names. So `rmdir` and `rename` are unchanged. Refusing `rmdir` instead would
break every script that rotates checkpoints.

The kernel keeps no names, so each path repeats the lookup of the snapshot. With the directory first in the key, a lookup
in a recreated directory would read all 4,096 roots. With the name first, it reads those of one name.

A detached snapshot is reached without the search permission of its removed ancestors, one of which may have been a
private home directory. So only its owners see it, unless the same user has recreated the directory in the same parent.

## Restore

It runs in the command, through ordinary system calls, so the kernel checks every permission and the mount needs no second
implementation of them. One etcd transaction holds 127 operations, so no design makes it atomic in place. Exchanging the
whole directory would, but drops the histories and the policy, and strands every process whose working directory is inside.
All clones are made first, so that only the renames can be seen half done. Extra files stay by default, because their
removal cannot be undone.

The first version asked the mount for the sequence of the open file, and skipped the file if that was the snapshot's. But
a reader that stays open keeps its whole host at an old base, so `restore` reported success and left another host's newer
bytes. It now compares with the head in etcd.

## Measured

A local cluster with three store nodes and three etcd members on tmpfs, at a load average of 60 to 105 on 32 cores. Three
runs each. The shards are clones that repeat 64 MiB of random data, so they have the extents of their size but not its chunks.

| Operation | Time |
|---|---|
| `create`, 64 shards of 10 GiB | 0.08 to 0.09 s; 140 kB sent to the store, with redundancy |
| `clone` of that snapshot, one file at a time | 6.0 to 6.5 s |
| `diff` of the snapshot and that clone, which hashes every extent | 1.7 to 2.1 s |
| `create`, 20,000 entries, one request at a time | 6.9 to 7.6 s |
| The same with 8 requests in parallel, four minutes later on a new cluster | 2.5 to 2.6 s; 31 MB sent |
| The first listing of that snapshot on another mount | 0.2 s |
| `gc` before and after three such snapshots | 2.3 to 2.5 s, and 2.4 to 3.2 s |

Nothing was measured at the limits themselves. Directories are still read one at a time.

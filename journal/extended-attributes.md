# Extended attributes

`rsync -X`, `cp -a` and tools that tag a file with its checksum lost their attributes, or failed.

## Where they are stored

| Option | Result |
|---|---|
| A key per attribute | Allows 64 KiB values, but unlink, snapshots and every reader of an inode's keys must learn of them, and each `listxattr` is an etcd read |
| **A field of the inode's attributes record** | Chosen. Renames, links, backups, snapshots and the handover carry it with no new code, and reads use the cache of `stat`. A commit does not write that record, so the cycle is unchanged |

The price is that each lookup and listing reads the attributes, so an inode has 4 KiB of them, about what ext4 allows. That also
keeps the largest batches, 63 inodes, below etcd's request limit. Release 0.2.0 would drop the field in a `chmod`, so it needs
format version 3.

Only `user.` is stored. A write through the page cache asks for `security.capability`, and the barrier sets a `system.`
attribute. Both are decided by the name alone, as before.

## `ls -l`

Recent coreutils look for ACLs with `llistxattr` on each file, and stop once a device answers `EOPNOTSUPP`. The kernel caches
no name of ours, so each such call resolves the whole path again. Implementing LISTXATTR would thus have undone the gain in
[small operations](small-operations.md), and Debian 12's `ls` 9.1, which uses `getxattr`, would have hidden that from the tests.

| An empty list is answered with | `ls -l` 9.11 of 1,000 files at depth 3, five alternating runs on an overloaded machine |
|---|---|
| **The empty list** | 798, 2516, 472, 384 and 503 ms |
| `EOPNOTSUPP` for every caller | Not built: `os.listxattr` would raise on most files |
| `EOPNOTSUPP` if the thread's name is `ls` | 354, 217, 356, 320 and 251 ms |

Release 0.3.0 had the rule on the name. It was [removed](bugs/clone-drops-extended-attributes.md), since any program can have that name.

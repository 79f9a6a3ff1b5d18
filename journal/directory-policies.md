# Directory policies

## Problem

The [rules for killed writers](killed-writers.md) guess, and some programs make the same calls for opposite purposes.
Ctrl-C, an exception and a SIGTERM handler all close the file, and so publish half of a save. An open log was never
committed. Two hosts that appended 50 rows each kept one host's. One long reader made a host load shards of two steps, and
lose updates under a lock file. Each remedy breaks a promise for some other program, so the directory's owner chooses.

## Where the policy is stored

Only the last option was built.

| Option | Objection |
|---|---|
| On the directory, resolved from the ancestors that a lookup has just read | An open relative to a working directory reads none, and a subdirectory mount never sees those above its root. A hard link has two answers. Trimming knows a file's inode and no directory |
| One table for the cluster, cached by each mount | It needs a file's ancestors all the same, and a watch or a request to stay current |
| The policy in effect, in every inode's attributes | **Chosen.** An open reads them anyway. The price is that a change must visit the subtree |

A creation is already conditional on its parent's attributes, so it cannot miss a change. A recursive walk with one marker
at the top can: after a crash, a rename may move an unfinished subdirectory behind the second walk. So the transaction that
changes any directory's policy also puts a marker for it. etcd is then the queue, any process can continue, and a subtree
that overrides the key is skipped. A seeded test interrupts and interleaves changes between any two requests.

`ln -f` links to a temporary name and renames it. If a rename simply took the new parent's policy, linking `latest` outside
the directory would strip a checkpoint's protection and trim its history. So a file with several links only gains keys.

## `commit=fsync`

The rule as first stated destroys the most common careful save. `torch.save("tmp")` closes without `fsync`, its bytes become
a draft, and `os.replace` then puts an empty file over the checkpoint.

| A rename or `fsync` after an unsynced close | Result |
|---|---|
| Moves or syncs the head | Silent loss |
| Always gives `EIO` | Safe, but that save never works |
| Always publishes the draft | `mv model model.old` after Ctrl-C publishes the half |
| Publishes it if the base was empty, and otherwise gives `EIO` once | **Chosen.** An empty base has nothing to lose |

A later check found two more saves that succeeded and lost data.

| Save | What happened | Now |
|---|---|---|
| Write `tmp-step/`, then rename the directory | Every file was empty, with no error or alert | The rename does for each file below it what a rename of that file does. An error alone would be worse: `shutil.move` answers it by copying the empty files and removing their drafts |
| `cat a > tmp; cat b >> tmp; mv tmp model` | Any later write counted as a repeated save, so `b` alone replaced the checkpoint | On an empty base only a truncation to 0 counts. The price is one `EIO` for a restarted job that does not truncate |

Without `/proc`, only RELEASE says that a close was the last, and it is asynchronous. An open right after the close could
join the interrupted changes, and its `fsync` would publish them. So while every writable handle is closed but not released,
an open waits, until a second after that close. A close that releases a lock is not an unlock: an exception leaves a `with`
block in exactly that way.

## `conflict=append`

Moving the open file to the merged head would change its size and bytes under the kernel, whose `O_APPEND` offsets are
already in flight. Instead the file keeps its own contents, pinned as an uncommitted tree, and each commit copies the new
extents to the end of the head. No data moves, and the merged commit is the file's one pending commit, so a lost reply
applies once.

Any first write to a new file looks like an append. Two ranks that wrote one `config.json` would get both copies, so the
handles must have `O_APPEND`. The first version checked that only for writes, and missed `ftruncate` followed by a mapping.

That version also reused the [waiter keys](delayed-commits.md), and passed its tests. But most attempts on a required base
fail, and their waiters obstruct the one that can succeed. An attempt that is conditional on the head cannot apply late,
so it needs no waiter, and can evict the others in its own transaction.

| Hosts, each with 40 rows and an `fsync` after each | With waiters | Without |
|---|---|---|
| 1 | 51 commits/s | 51 |
| 2 | 6.8, slowest `fsync` 7.2 s | 26, slowest 0.9 s |
| 8 | Unfinished after about 4 minutes, with a commit of 72 s | 29, slowest 7.1 s |

These and the figures below are from one run each, on one machine with tmpfs, at a load average of 40 to 90 on 32 cores. Eight
hosts also kept all 9,600 rows in order while each etcd member was killed in turn and collections ran.

## `visibility=open`

A lookup that finds a clean open file behind the head supersedes its kernel inode, as it already did for a mapping without a
descriptor. On a busy file that can happen again during the kernel's one retry of an open, so the retry accepts a superseded
inode: its lookup began after the call did.

A lock cannot give its handle another kernel inode, and one inode has one page cache. An inode for every open would end
the sharing of pages between ranks, and hide local writes. So handles that use locks move together, and one that has read
without ever locking still causes `ESTALE`. `torch.distributed.FileStore` then ran with 8 ranks on 2 hosts.

## Cost

| Measurement | Result |
|---|---|
| etcd transactions for open, write, `fsync` and close at depth 1, background ones included | 4.4 by default, 4.4 with `commit=fsync visibility=open`, 7.6 with `conflict=refuse` |
| `policy set` on 4,000 files, three times | 2.5 to 2.9 s |

## What remains

- A rename on another host publishes no draft, and neither does a hard link. Only the alert shows that.
- `tail -f` on another host does not follow a log.
- Appends to one file are optimistic and unfair. Hundreds of hosts would need a queue.

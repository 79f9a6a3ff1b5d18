# Losses that were called unfixable

A triage of release 0.3.0, from reading alone, judged 16 losses and wrong answers to be impossible to fix, or no faults. A model
that had written neither the code nor that triage tried to refute each. It read the source of Linux 6.12.124, and ran the cases
marked *reproduced* once each, on two mounts of 829eef6. The rest is argument.

Most proofs have one form: two programs send the mount the same requests and need opposite results. Such a proof fails where the
mount could learn more, as from `/proc`.

| Case | Verdict | Silent |
|---|---|---|
| A program closes its unfinished save | Stands. An exit with an error status could be told apart | Yes |
| A killed writer is committed | Stands for unsynced files and appends. **Refuted** for stores after `close`, and for range locks | Yes |
| A killed worker stores to pages that its parent read | **Not impossible**, but each fix has a high cost | Yes |
| An exit ends another thread's write | Stands, except for `sendfile` | Yes |
| Recovery from lost etcd disks | Stands for this design. Five members are unproven | No, but for five members |
| Reduced redundancy | Stands for dead nodes. **Refuted** for a slow rack | `status` fails |
| Locks that exclude within a host only | Stands for directories. **Refuted** for LMDB's names | Yes |
| A hard-linked file keeps a policy | **Refuted** | Yes, apart from the alert |
| Stores after `close` fail to commit | Stands | Until the next `fsync` |
| A snapshot ignores a later `chmod` | Stands | Yes |
| Survivors of a killed writer get errors | Stands | No |
| A killed writer's overwrites become a draft | Stands | Until the next `fsync` |
| A killed tree restore | Stands | For readers |
| A fenced host, or a failed page writeback | Stands | No |
| A close after `umount --lazy` | Within the promises, but avoidable | No |
| A closed mapping holds an old revision | Stands | Yes |

## Refuted in whole or in part

### A hard-linked file keeps a policy

The claim was that one inode in two directories has no single right policy. But the key also stayed where only one is possible.
See [the fix](bugs/removed-hard-link-keeps-policy.md).

### A killed writer is committed

`torch.save` over an unsynced file truncates it and writes from the start, and so does `job > log`. After a kill, the first needs the old
bytes and the second the new ones. An append to a synced archive and one to a synced log are a second such pair. Those parts stand.

That proof did not cover two exceptions on a *synced* file: [stores after `close`](bugs/killed-mapper-commits-stores-after-close.md), and
[writes under a range lock](bugs/killed-range-lock-holder-commits-half-edit.md).

### A killed worker stores to pages that its parent read

No rule on requests is exact, but [other fixes exist](bugs/killed-worker-stores-to-cached-pages.md).

### Locks that exclude within a host only

Directories stand: `fuse_dir_operations` has neither `lock` nor `flock`, so the kernel grants the lock itself, and the mount cannot
even refuse it.

The rule for LMDB's names is the mount's own guess, and was [narrowed](bugs/mutex-with-reader-table-name.md).

### Reduced redundancy

Two reachable nodes cannot hold a chunk that survives the loss of two. The only alternative is to wait, which would stop a
cluster of three at its first death. That is a stated choice, and the dead node is one of the m losses.

A rack that is only slow is no loss, and that case was [fixed](bugs/slow-rack-leaves-chunk-in-one-rack.md).

## Standing

### A program closes its unfinished save

A `with` block closes the file before the exception reaches a handler or sets an exit status. Up to the return of that `close`,
the program equals one that has finished, for which the first promise requires a commit. See [the same proof](bugs/numpy-tofile-publishes-half-edit.md)
for duplicates. `numpy.memmap(mode="w+")` empties the file, extends it and closes a duplicate, which commits zeros. A kill then left
half new bytes and half zeros in place of a synced file (reproduced).

One subset differs: `_exit(1)` with the file still open also publishes (reproduced), although the mount reads that status. To count it as a
death would discard the finished output of programs whose status is a result, such as `diff` or a test runner.

### An exit ends another thread's write

`fuse_write_args_fill` sends an offset and a size, and neither the call's length nor a last-request flag. `request_wait_answer` removes an
unread request without a message. So a call that was cut after n requests equals a finished call of n requests, unless `/proc` shows
its arguments. It shows none for an io_uring worker, or under Yama.

`sendfile` can be decoded, and [now is](bugs/exit-commits-part-of-sendfile.md).

### Recovery from lost etcd disks

A commit is recorded only in etcd, so no procedure can return one whose every copy is gone, and each such recovery is an operator's
command. It is a limit of the design, and no impossibility: the chunks are still in the store, and a commit record written there
before each reply would find them. That costs a durable put for every commit and every change of a name, and a replay.

The case of five members needs no command, so this argument does not cover it. It needs two failed disks and a frozen member, exists only
[on paper](etcd-restart.md#the-model), and is neither reproduced nor excluded.

### Stores after `close` fail to commit

`fuse_vma_close` returns `void`, and no caller waits for RELEASE, so neither `munmap` nor an exit can carry the error. After another host's
commit, the stores did not become the head, and the next `sync` on their host failed (reproduced). To commit them anyway would replace
a confirmed revision with an unconfirmed one.

### A snapshot ignores a later `chmod`

A snapshot keeps modes so that a restore can return them, and its file may have no living inode to ask. Whoever can read the copy
was permitted by its mode at that time. Unlike a snapshot, the history does follow a `chmod`, so users may expect it here.
Restrict the snapshot's directory, or delete the snapshot.

### Survivors of a killed writer get errors

A file has one set of unsynced changes, and a survivor's may depend on the dead writer's. A new opener must not see the half edit, and
the survivor's `fsync` must not succeed without it. The open could fail in place of the `fsync`, but then one orphan would block
every restart. No confirmed byte is lost, and a draft has the rest.

### A killed writer's overwrites become a draft

A download that resumes in a preallocated, synced file makes the calls of a delta cycle: open, `pwrite` within the size, death. A
library's `flush` is only a `write`. One of the two must lose, and a draft can be restored, whereas a torn head may already have been read.

### A killed tree restore

Every file is whole, no revision is lost, and the command does not report success. A reader can still load shards of two
checkpoints with no error. etcd bounds a transaction, so only an exchange of directories would be atomic at any size. That would
detach the histories, snapshots and working directories of the old one. `clone` and a rename give that result to those who prefer it.

### A fenced host, or a failed page writeback

A silent host cannot be told from a dead one, so its pins must expire, or a crash would hold space for ever. Afterwards its
uploads may be collected, and it has no other copy. It could pin and verify them again, which would avoid the error only if no
collection had run. After a failed writeback the kernel holds the page as clean and may drop it. The fifth promise permits both errors.

### A close after `umount --lazy`

FLUSH does not hold the inode lock, so a cut beside other threads needs the barrier, whose helper finds the file by a path that no longer
exists. The `close` fails and a draft has the bytes, which breaks no promise. It is avoidable: the helper could keep an `O_PATH`
descriptor of each file with several writing threads. That would make a plain `umount` fail until the asynchronous RELEASE.

### A closed mapping holds an old revision

An open through a bind mount of a file makes no lookup, so it gets the mapping's kernel inode, which has one page cache. A direct handle
could read the head beside it, but would share its size, and its `mmap` would drop or reuse the old pages. `ESTALE` would fail
a loader that opens its mapped file again. If `/proc` hides the opener, a mapping equals a duplicate descriptor, since both send
FLUSH and no RELEASE. The third promise requires the old revision for the duplicate.

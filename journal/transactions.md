# Transactions

## Problem

A finished process pool and a preempted job send the mount the same requests, so no rule for `close` and for a kill serves
both. Of 19 ordinary programs that a language model wrote to test this, release 0.4.0 left the right contents of a synced
file after 14. Two more gaps had the same cause, that nothing marks the end of a save: four hosts that wrote disjoint slices
of one file kept one slice, and a preempted `torch.distributed.checkpoint` loaded with two steps mixed.

An edit lets the program mark it. All logic is in the mount, so the Python package needs no matching binary.

## Where the working copy is

| Option | Why not |
|---|---|
| A dot directory beside the target, as in the prototype | It needs write permission on the parent. Listings, `rsync` and snapshots meet it, and nothing finds an abandoned one |
| State in the mount's memory | Other hosts cannot write to it, and a handover must carry it |
| **A directory below a hidden inode, reached through `.sparsefs`** | |

## When an edit is alive

A timeout would collect a slow save, and `/proc` sees one host. The client instead holds an empty file open. Its pin already
ends with the process, survives a handover, and is removed when its host is fenced, so the mount needed no new state. The
collector deletes that file on condition that it has no pin, and each update of the edit is conditional on the file.

## A directory in one step

| Option | Why not |
|---|---|
| One transaction that commits every shard | etcd allows 128 operations, or about 25 files |
| Exchange the working copy itself | Its files have the working policy until that is passed down, their history has half-written revisions, and a worker that outlives the edit writes to the published files |
| A snapshot as the earlier state | The cluster has 4,096, and each collection reads all of them |
| **Clone the finished copy once more, exchange that, and keep the old tree hidden** | It costs a second pass, and the tree gets new inodes |

The old tree also gives a reader that holds the directory one consistent step. Snapshots follow their directory's inode, so
they would have moved into the hidden tree; a hidden directory now counts as removed, which leaves them at the path.

The exchange at first compared the keys of 72 inodes. It now [marks every inode](bugs/directory-edit-strands-open-writer.md), and
[snapshots pass to the new directories](bugs/directory-edit-detaches-snapshots.md).

## Lost writes

The exit status is not enough: a worker's unchecked `close` can fail, and stores to a mapping are committed after its exit.
So the publication flushes its own host and reads its table of discards, waits for the pins of other hosts, and looks for
their keys and drafts. A pin does not say whether it is a writer's, so a reader on another host fails the edit too, unless that
host has sent `sync`.

That missed a failed `close` on another host if a later commit deleted its key and no draft was stored, and a host that was fenced, which deletes its pins.
Both now set a hidden attribute of the file, which no commit removes, before the pin goes. The cost: the fencing of a host that only reads the copy fails the edit too.
A file that was moved into the edit has only the earlier checks.

## Merging

Each part is compared with the base by extents, and bytes are read only where two parts have different new extents. The result
is composed on the present head, so a compaction during the edit is kept. Working copies are not compacted, since that
would make every range look changed.

## Wrong guesses

- `sparsefs clone` was assumed to share the extent tree. It rebuilt it: about 3 s for each clone of 409,600 extents on a loaded
  machine, and a merge would have compared every extent of every clone. It now commits the origin's revision.
- Half of the first merge of 600 clones, 2.4 of 4.9 s, was the client's serial `lstat` of their names.
- Overwriting a clone was assumed to be enough to send only the changed chunks. But `safetensors.save_file` writes a temporary
  file, and a commit after a truncation drops the base: of a 32 MiB file with one changed chunk, they sent 32 and 16 MiB. Uploads to a working copy now
  also look in the originals, and send 4 MiB.
- A killed client's publication can still complete. That is safe, since it had declared the edit finished.

## Measured

The [figures](../docs/transactions.md#costs) meet the targets, 0.3 s for the aged file and 5 s for 600 parts. That file is synthetic: it has
the tree of an aged one, and repeats 32 MiB of data. Before the names were looked up in parallel the merge took 6.0 and 6.6 s,
at a load average of 171 against 147. A second `save_pretrained` of a sharded 66 MiB model with one changed weight sent 3.1 MiB.

All 19 programs of `test_edit_programs.py` leave the old contents when they are interrupted, and the new ones when they finish.

## Locks

`edit` ignored locks, so a holder that wrote on the old base reverted it. Refusing that holder's commit would fail a correct program, and waiting for
the lock would only end in a moved head. So the commit of an edit is conditional on there being no write lock but its caller's. In that case the host's locked
file moves to the new head as at a lock call. If the holder has already read it, its later commit gives `ESTALE`.
At first only the locking thread counted as that caller, which failed an asynchronous save. Now each thread of its process does.

## Attributes of a working copy

A `chmod` of a file's copy was dropped. Publishing the copy's mode would give a file the 0600 of each temporary file, as after `safetensors.save_file`, and would undo a concurrent `chmod` of the original.
So a cloned copy records its first attributes, and the commit's transaction applies what has changed since. `policy set` in a copy changes only the policy that is published, since `commit=always` must stay in effect.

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

The exchange compares the keys of the first 72 inodes, and a hash of the whole tree that was read just before. A commit to a
later inode between those two goes to the old tree, like that of any writer which has the file open across the exchange.
Conditions on ranges of `change/` keys would fail at every commit in the cluster, and maintenance deletes those keys. A
freeze by commit waiters would need a change to every commit, because their eviction leaves no trace. Neither was built.

## Lost writes

The exit status is not enough: a worker's unchecked `close` can fail, and stores to a mapping are committed after its exit.
So the publication flushes its own host and reads its table of discards, waits for the pins of other hosts, and looks for
their keys and drafts. A pin does not say whether it is a writer's, so a reader on another host fails the edit too, unless that
host has sent `sync`.

One case remains: a process on another host ignores a failed `close`, and that host reaches etcd too late to store a key
or a draft, but before the publication. `edit_distributed` covers it, because each rank asks its own mount.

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

# The history of a name, its retention, and its cost

## A rename over a file

`safetensors.save_file` and `os.replace` erased the history, because it is stored under the inode that the rename removes.
A rename is one transaction of at most 127 operations, and a history may have a million entries.

| Option | Why not |
|---|---|
| Copy the entries to the new inode | Not atomic past about 100 entries, and n saves cost n²/2 writes between two collections |
| The new inode adopts the old one's key prefix | Its own entries must move instead, which has the same limit, and every commit must learn the prefix |
| One link to the replaced inode | Constant time, but `log` takes one round trip per save |

Chosen: links, which a rename passes on to the successor while there are at most 64. Listing 640 replacements then takes
under 40 reads. No entry moves, so the collector's roots, the pins and the recognition of a resent commit are unchanged.
An unlink cannot delete a tree of links in one transaction, so it leaves a marker for collection.

Sorting the merged history by sequence was the first plan. After `mv model.backup model` the head would then not be
first, and would be the first entry to be trimmed after the next commit. The order is by time of replacement.

A replaced file with another hard link goes on changing, so it cannot be linked. Its newest 100 entries are copied.

One side effect was found only by a test: the advice for a lost extent tree was to rename a good clone over the file.
That now keeps the damaged revision, so the advice is to remove the file.

## Retention

Each collector used its own config file, so one `gc` without `keep_revisions = 100` trimmed every file to 8. The value is
now a key of the cluster. The hard part is an existing cluster, whose only copy of it is in a file on the maintenance
machine.

- Storing the default at the upgrade would trim exactly as the bug did. So an upgraded cluster has no value, and `gc`
  trims nothing until maintenance has stored the one that it was already using.
- `gc` never stores a value. An operator's config file with a low number would become permanent.
- A config file can raise the stored value and not lower it, since two files may disagree. It cannot override the
  command, or each restart would undo that.

`select_retained_entries` is a pure function of a history and a policy, so a policy per directory changes only who
supplies that argument.

Drafts expire by count, by bytes, and when the heads around them do. The byte rule counts a whole draft once its base has
been trimmed, because the draft then keeps that base alive.

## fsync and the length of the history

A flush checks whether its base was compacted, and found the base's entry by reading the whole history: entries are keyed
by commit ID, and the caller has a sequence. An index by sequence cannot be written by the commit, which learns its
sequence only afterwards. The pin now remembers its entry's key.

A 4-byte write and `fsync`, median of 7, one etcd member, load average 90 to 140. The entries were written straight to etcd.

| Entries | 307d16b | Now |
|---|---|---|
| 1 | 12 ms | 15 ms |
| 20,000 | 981 ms | 12 ms |
| 200,000 | 15,849 ms | 14 ms |

`log`, and opening an old revision, still read the whole history.

## Trimming across a restore

The etcd client resends a transaction in the new restore generation, and relies on its conditions to fail there. Those
on a revision do. "The head exists" does not, and the deletion of removed histories had no condition, because a removed
inode never returns. A rollback is the one event that brings it back, and `rm -r` is when an operator rolls back. Both
deletions now compare a revision: the head's creation, or the marker's.

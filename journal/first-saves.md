# First saves with `commit=fsync`

## Problem

A close returned 0 before its draft was stored, and a new file stayed empty until a rename or an `fsync`. A language model that tried
the product as a new user found what that costs.

| Job in a `commit=fsync` directory | Release 0.4.0 |
|---|---|
| `mv` from another filesystem | Exit 0, source removed, target empty. With a full store, the draft was dropped and no copy was left |
| Hugging Face `Trainer` | Exit 0, and 7 of the 8 files of each checkpoint were empty |
| A snapshot afterwards | Retained the empty files |

Only RELEASE shows that a close was the last, and it follows the return of `close`. FLUSH can return an error, but also comes for each
duplicate that `ndarray.tofile` closes.

## Options

| Option | Result |
|---|---|
| Each close commits a new file | Prototyped earlier. After `tofile` and a kill, or from another host during the save, a rename published half a file. 0.4.0 gives `EIO` for both |
| The same, with a key that stays until RELEASE | Not built. The renames would fail, but a killed save would leave half a file under its name, and its rerun would be an overwrite |
| A close commits if `/proc` shows no other descriptor | Not built. It cannot see those of a parent shell or a hidden process, and adds an inference |
| RELEASE discards as before, and then publishes the draft | Not built. The file would be empty on its own host in between, under open readers |
| **FLUSH stores a draft, and the last RELEASE commits if nothing has changed since** | Chosen. The error reaches `close`, and only the last handle publishes |

The draft is stored from the open file, whose changes stay dirty. The next draft or commit deletes it in its own transaction, so a
thousand `tofile` calls leave one entry. "Nothing has changed since" excludes stores to a mapping after the close, and writes of an io_uring ring:
no FLUSH shows how their process ended. Neither does that of a process which the mount cannot see.

## What followed from it

**A repeated save.** In 0.4.0, `save("tmp")` interrupted by an exception, and then `save("tmp"); replace("tmp", "model")`, works, because `tmp` is still
empty. Once the first close publishes, the second save is an overwrite, and its rename would give `EIO`. Worse, a loop of `torch.save("model")` would silently keep its
first epoch, where 0.4.0 left an empty file that failed to load. So the commit stores a key, and a file with that key accepts another
first save that truncates or appends.

| Who may be replaced by a close | Objection |
|---|---|
| Any head that is not synced | A file that was renamed into place, or predates the policy, would lose its protection |
| A flag in the head | The rename of a directory would have to rewrite each head below it |
| A record on the writer's host | A job that restarts on another host would get the `EIO` |
| **A key beside those of unsynced writes** | Chosen. Each rename, link and `fsync` already reads those keys, and each commit deletes them |

**The time between `close` and the commit.** The key of the close has a deadline. Until then, a lookup on another host waits for the commit. Without that wait, a
barrier between ranks would not be enough before rank 0 renames their directory. A save that closes duplicates delays such lookups by up to 5 s.

**Reading an unpublished file.** The read fails, and not the open, which `flock`, `sync` and `restore` need. The kernel answers a cached read of an empty
file by itself, so such a handle is direct. A writable handle fails only once the save was closed, because SQLite reads a new database before it waits for its creator's lock.

## Mistakes

- The draft folds the changes into a tree, after which `list_overwritten_ranges` no longer knew them. HDF5, which marks its header after `fsync`, then got
  `EIO` at its next save. `LayerStack` now remembers the ranges of small folds.
- A host that had opened an empty file with `O_TRUNC` could rename it after another host's close had published it, and its flush emptied the file. That rename gives `EIO` again.

## Cost

A close without `fsync` waits for its upload, as with the default policy. A lookup of a file that is empty or unsynced reads etcd once more, only under this policy.
An exception that closes half a first save publishes it, as on a local disk. In 0.4.0 that file was empty, and a rename published the half.

## What remains

- `stat` gives an unpublished file the size 0, so `tar` and `rsync`, which read no byte of it, copy an empty file.
- An edit in place without `fsync` makes an unconfirmed file [unreadable](bugs/first-save-reads-as-empty-or-zeros.md).
- A crash between `close` and RELEASE leaves a draft, and a file that gives `EIO` until `restore`.
- If an idle child still holds a repeated first save, a link or the rename of its directory discards it with `EIO`. Only the draft of an empty file is published then.
- Below format version 5 nothing is published by a close. Its draft is stored, and reads give `EIO`.

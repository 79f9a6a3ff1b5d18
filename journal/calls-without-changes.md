# Calls that change nothing

Two kinds of call defeated the protection of a checkpoint without changing a byte. Both were reproduced on live mounts.

## A resize to the same size

`ftruncate` to the file's size, which preallocating programs call at each start, made the next close commit an unsynced revision. A
killed rewrite then replaced the checkpoint. That call and `posix_fallocate` also made their process a writer, whose close published
another process's half-finished edit.

| Option | Result |
|---|---|
| Copy the synced mark to a revision with the same tree | Keeps the mark, but the close still publishes the other edit, and still overwrites a remote commit |
| **Count the call as no change** | Chosen. A truncation still sets the mtime, as POSIX requires |

The size must equal the committed one too, since a discard could otherwise undo a call that has succeeded. A truncation to 0 always
counts, because it begins a save, and an empty file has nothing to protect.

## An idle lock holder

Each release of a write lock was a flush, so `flock FILE true` published whatever another process had written so far.

| An idle holder's release flushes | Result |
|---|---|
| Never | A parent that locks on behalf of its workers would lose updates between hosts |
| Only if the file changed under the lock | A running delta cycle always changes it |
| **Unless a change from before the lock is still unsynced** | Chosen. Such an edit provably does not rely on this lock |

Stores to a mapping are unknown until their writeback, so the first exclusive lock on a file writes its pages back if another handle
may be mapped. An edit that begins under a foreign lock is still committed by its release, since it makes the same calls as a worker.

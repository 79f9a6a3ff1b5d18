# Directory edits evict the history of a file that they do not touch

**Found by** a language model that tested release 0.5.0.

**Symptom.** Each edit of a directory added a synced revision to every file. After one, `restore FILE head~1` changed nothing; after eight, the real revisions were collected.

**Cause.** `TreeCloner` gave every file of the result a new commit.

**Fix.** The first commit of a file in a working copy has an ID that names its source. If that is still its head, and the source is still the head of the original, the new inode takes
over the original's commit record, with its sequence, author and synced mark. A watch reports nothing for such a file.

| Option | Result |
|---|---|
| Compare the two revisions | Not enough: compaction can change the original's during the edit |
| A new commit that replaces the old head in the history | Not built. The old sequence would name nothing, and each watcher would read the whole file again |
| **Keep the sequence** | Chosen. A metadata restore already makes heads that are older than their keys |

A file that was moved out of a working copy shares its sequence with others, so it gets one new commit as before.

**Cost.** None measured. Untouched files now share their transactions.

**Tests.** `tests/integration/edits/test_untouched_files.py`.

# A writer that is open during the edit of its directory commits to the replaced tree

**Found by** reasoning about the design, and reproduced by a language model that tested edits without having written them.

**Symptom.** A process has a file open for writing, such as a log beside the shards. An edit of the directory succeeds, and so does the process's later `fsync`.
The path lacks those writes. They are in `.sparsefs/previous` until the next edit.

**Cause.** The edit exchanges the tree for one with new inodes, and compares only committed state. A commit is not conditional on the ancestors of its file.

In a tree of over 72 entries, a commit between the last comparison and the exchange was lost in the same way.

| Option | Result |
|---|---|
| Each commit reads the ancestors of its file | Not built. It costs every commit, and leaves the race |
| Mark the files after the exchange | Leaves the race. Used only with `--replace`, which may drop those commits |
| A hidden attribute on each inode | Not built. A commit that compares the attributes [can starve](attribute-changes-starve-commit.md) |
| **A key for each inode before the exchange, whose absence each update requires** | Chosen |

An update that meets a mark reads the entry of the edit's result. If the exchange has happened, it gives `ESTALE`. Otherwise it deletes the mark and rewrites that entry in one
transaction, which fails the exchange. So a dead publisher blocks nobody, and its marks need no timeout. A file with a link outside the tree stays writable.

**Cost.** One condition for each commit and each changed directory. A publication reads its trees twice more, and writes one transaction for each 120 inodes.

**Mistake.** `filelock` truncates its file, so the unlock of a lock file in the tree gave `ESTALE` after the edit had been published. The truncation of an empty file is now allowed there.

**What remains.** If the mount dies between the exchange and the marks of an edit with `--replace`, the edit reports an unknown outcome, and the replaced tree stays writable.

**Tests.** `test_writers_beside_edits.py`.

# With `commit=fsync`, a new file can be copied as empty, or read as zeros (open)

These were reproduced by a language model that tested [first saves](../first-saves.md) without having written them.

**`tar` and `rsync` copy an unpublished first save as an empty file,** because `stat` gives the size 0 and they read no byte. Neither option was built:

| Option | Objection |
|---|---|
| `stat` gives another size | The kernel takes that size for `O_APPEND`, `lseek` and mappings, while an open for writing must find the file empty. Each lookup would have to agree with the keys |
| `stat` gives `EIO` | The kernel needs the same attributes to check permissions, so the `open`, `sync` and `rm` that repair the file would fail too |

**Fixed: `shutil.copy` copied it as empty, and `shutil.move` to another filesystem then removed it with its draft.** The kernel answers `sendfile` from the
size, with no READ. Now the close of a read-only handle that has neither read nor locked the file gives `EIO`.

**It reads as empty once its directory loses the policy.** Only with `commit=fsync` does the open of an empty file read its keys.

**A new file that is sized, closed, and then filled without `fsync` reads as zeros.** `truncate -s N` is a first save, which its close publishes. The
fill is an edit in place, and so a draft. Every call succeeds. Release 0.4.0 left the file empty, which a loader notices. Now it has the right size and
wrong bytes. Likewise, an HDF5 file that is created and then opened with `"a"` keeps its first state. A rename gives `EIO` once. Remedy: `fsync`, or `sparsefs edit`.

**Tests.** `test_move_by_sendfile_keeps_an_unpublished_file_and_a_lock_needs_no_contents`, and the xfail tests of `test_first_saves.py`.

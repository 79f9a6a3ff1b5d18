# With `commit=fsync`, a new file could be copied as empty, or read as zeros

These were reproduced by a language model that tested [first saves](../first-saves.md) without having written them. The tests are in `test_first_saves.py`.

## Fixed

**A new file that was sized, closed, and then filled without `fsync` read as zeros.** `truncate -s N` is a first save, which its close publishes. The
fill is an edit in place, and so a draft. Release 0.4.0 left the file empty, which a loader notices. Likewise, an HDF5 file that was created and then opened with `"a"` kept its first state.

| Option | Result |
|---|---|
| Each close publishes until the file is confirmed | Not built. `cp` and then an edit that raises an exception would tear the checkpoint, which is what the policy is for |
| A close publishes if it has replaced only holes and zeros | Not built. It needs the old bytes, and misses HDF5, which rewrites its header |
| **A close publishes if the head has no data at all** | Built. It has no byte to lose. `fallocate(1)` calls `fsync`, so its file is confirmed and a fill is a draft, as in 0.4.0 |
| **After any other closed edit of an unconfirmed head, a read through a new handle gives `EIO`** | Built. The mount cannot know whether that head is a checkpoint or a layout |

The first version failed the open. `test_concurrent_edits_get_no_error` showed that this hits files that are opened `O_RDWR` and only written, as lock files are.
The cost is a false error after `cp` and an interrupted edit, until `sync FILE`. In 0.4.0 that `cp` left an empty file. A killed edit leaves the head readable.

A language model that had not written this ran 38 scripts on both releases. Two that had no error in 0.4.0 now get this one, at their third run: HDF5 with `"a"`, and a PID file that is read and then overwritten in place. In 0.4.0 both
read an empty file at each run. A snapshot, and a read after the directory has lost the policy, get the head with no error, as for a synced file. A handover dropped the error of an open handle, which is fixed.

**`shutil.copy` copied an unpublished file as empty, and `shutil.move` then removed it with its draft.** The kernel answers `sendfile` from the
size, with no READ. Now the close of a read-only handle that has neither read nor locked the file gives `EIO`.

**It read as empty once its directory lost the policy.** A file that is empty then gets a hidden attribute, so that only its opens pay for the read of the keys.

## Limits: equal requests

**`tar` and `rsync` copy an unpublished first save as an empty file,** as in 0.4.0, because `stat` gives the size 0 and they read no byte. A restarted job sends the same `stat`, and
both of these work on 0.4.0 (`test_restarted_job_that_calls_stat_repeats_a_killed_save`). So neither option was built.

| `stat` gives | Counterexample |
|---|---|
| Another size | `[ -s model ] \|\| save` skips the save that a kill has interrupted |
| `EIO` | `cp source model` stops at its `stat` of the target |

**An exception publishes half of a first save.** `with open(path, "wb")` sends CREATE, WRITE, FLUSH and RELEASE from a living process, whether its block ends or raises.
Hugging Face's `Trainer` needs that publication, and goes on running, so no exit status could decide it. In 0.4.0 both files read as empty with no error
(`test_exception_does_not_publish_half_of_a_first_save`, an expected failure). Remedy: `sparsefs edit`.

**Check of the proofs.** A language model that had not written them accepted both, with one addition: `rsync` also opens and closes the file, and ignores the `EIO` of that close. Failing the open would fail a reader that only locks it, and `sync FILE`.

# Watching for commits

## Problem

Readers of a checkpoint could only poll. `stat` lags by up to 1 s, and 2,000 pollers exceed what etcd can answer. A reader then had to run `log` and `diff`, and
could not tell whether it had missed a commit.

## The history is the record, and etcd's watch only says where to look

| Option | Result |
|---|---|
| Replay etcd's events | etcd keeps its revisions for seconds, so every longer outage needs a second mechanism. Its events also name inodes, not paths |
| Keep a queue of events in the mount | A restart loses it, and a slow reader needs a bound and then that second mechanism |
| **Derive the events from the histories, at one sequence** | One code path for a live reader, a slow one, a restart and `--since`. The client holds the position, so a handover carries nothing |

`ChangeFeed` has the last 65,536 changes. A `PathWatcher` keeps the entries of its tree with the last revision of each, reads what the feed names, and
lists what follows that revision in the history. If the feed has left it behind, or etcd has compacted, it reads the whole tree, with the same result.
Each event names the revision that its ranges start from, so a wrong guess about names can cost a full read but no byte.

The watch covers one range, from `change/` to `entry/`. It has a marker for every commit, also of release 0.4.0, and every change of a name, but no heartbeat,
pin or commit record. Watches of single keys would spare a mount the changes of other directories, but etcd does not order them against each other, so no sequence
would be known to be complete. The cost is about 100 bytes per watching mount for each commit or new name of the whole filesystem. With 2,000 mounts that [overloaded etcd](bugs/watchers-overload-etcd.md), so the watch of a file now has single keys.

## Details

- **A silent member.** A paused member gives no error. After 0.5 s of silence the stream carries a progress request, and after 1 s more the watch moves to the next member.
  The reply counts only as a sign of life, because early releases of etcd 3.5 let it overtake events.
- **Unconfirmed commits.** An event waits until the log has the commit. Writing a record for that would cost a Raft write for each of 2,000 readers. So a reader finds
  any later record by a read, and asks the log service about that. For the same reason the ranges are computed with no pin; if a revision is gone, the event is a full read.
- **Two numbers.** A file that is renamed over another has a sequence from before the rename, and `log` and `.sparsefs/revisions` know it by that. So `sequence` is not
  monotonic in a directory, and a line also has a `cursor`.
- **The handle.** A handle of the file would hold the host at its revision. One of the parent would stay behind after an `edit` of that directory. The query goes to the
  highest readable directory of the mount, with the names below it.
- **A restore of the metadata** rewrites every entry, so every path looks renamed, and its head is reported as a full read unless the reader has it.

## What the tests found

- After an `edit` of a directory, the copied history no longer said when each file had got the name. A reader that caught up was given the partial commits of a temporary
  file. A copy now stores `end_sequence`.
- A slow reader read the history at the feed's old sequence, and got revisions that had been collected since.

## Limits

The history has only a lower bound for the rename of a file that was itself replaced. If the watch of a *directory* loses its state, and a path was replaced meanwhile,
that path's first event is a full read. A file that is created and removed between two reads has no event.

## Measurements

`python -m bench read-patterns --parts watch`: 300 commits of 4 KiB, one watcher on another mount, three etcd members, at a load average over 100 on 32 cores. From the *call* of `fsync` to the line,
three runs had a median of 20 to 22 ms, and a p99 of 48, 60 and 89 ms.

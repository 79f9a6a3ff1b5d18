# A `stat` after another host's commit made a mapped save lose its stores

**Found by** a model that tested 0.4.0 before its release. The fix of [a related fault](stat-during-growth-loses-mapped-stores.md) had predicted it from the kernel's source.

**Symptom.** Another host committed a smaller revision. A monitor's `stat` was preempted while a job saved the file through a mapping. Every call
succeeded, and 2 to 12 of 32 MiB were zeros, in 5 of 17 saves.

**Cause.** The reply changed the kernel's size, so the monitor's thread truncated the page cache, with no lock. It resumed after the job's stores.

**Fix.** While the size of a closed file differs from the kernel's, each reply follows an invalidation, so the kernel gives it to the caller and does not apply it.
The next open has the helper call `chown(-1, -1)`. The kernel always applies the reply to that SETATTR, under the inode lock, and before the open returns. A lock
call that moves to the head does the same. If the helper fails, the open is repeated with a lookup that is applied, and the mount withholds nothing until the helper next succeeds.

**Mistake.** The first version took the size for replaced after a failure. A model that tested it showed that a concurrent append then overwrote rows, on a detached
mount or if the first opener was killed, and that most opens on a detached mount gave `ESTALE` (`test_opens_on_a_detached_mount_follow_another_hosts_appends`,
`test_append_beside_an_opener_that_is_killed_keeps_another_hosts_row`).

| Rejected | Why |
|---|---|
| A new kernel inode for each new size | The kernel repeats an open only once, so a log that another host appends to would give `ESTALE`. It also detaches a mount on the file |
| The helper's lookup, as before | Each ignored reply makes the kernel ignore the helper's too |
| Dropping the pages before the reply | It only shortens the race |

**Cost.** Until that open, each `stat` and permission check of the file is a request to the mount, and the open takes one more. Neither was timed.

`statx` with `AT_STATX_DONT_SYNC` gives the old size meanwhile.

**Second fix.** Nothing can be withheld on a detached mount, or if the mode, the owner or the link count has changed since the file's last SETATTR on this host: the
kernel checks permissions on its cached attributes, and only that reply is known to be applied. A file that was cached at a handover from 0.3.0 counts as changed.
The mount now records each thread that gets such a reply. The next open, or a lock call that moves to the head, first drops the pages and replaces the size. It then
waits until each of those threads has slept or used 200 µs of CPU time, as an append does for [readers of the last page](log-follower-reads-zeros.md).
That takes up to two scheduler ticks for a thread that computes, and up to 5 s for one that gets no CPU.

| Rejected, from reading | Why |
|---|---|
| The new permissions with the old size in a lookup's reply | The withheld reply to a concurrent `stat` makes the kernel ignore it |
| The helper's SETATTR before each such reply | `rename`, `unlink` and `chmod` send those requests while they hold the locks that the helper needs |

**With a [backing mount](../stacked-mounts.md#coherence)** a `stat` changes only the outer inode, which has no pages. The race is gone, and no open waits for a thread.

**Still open** with one mount, in those cases, if `/proc` hides the thread, it gets no CPU for 5 s, or over 256 threads get such a reply. By reading, the size that a discard restores
under an open reader can also reach the kernel through a `stat`; that was not reproduced.

**Tests.** `test_save_after_a_smaller_remote_revision_keeps_its_stores_beside_preempted_stat_calls`, `test_remote_revision_does_not_hide_a_later_chmod`,
`test_save_after_a_remote_change_of_size_and_attributes_keeps_its_stores`, and `test_stat_leaves_the_truncation_for_a_remote_revision_to_the_next_open`.
Its `other mode` case is an expected failure, since the caller of `stat` still truncates. So is
`test_stat_leaves_the_truncation_to_the_next_open_after_a_remote_change_of_attributes`.

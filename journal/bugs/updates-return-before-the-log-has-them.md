# Updates returned before the log had them

Found by a language model that tested release 0.5.0. Only commits, renames and links waited for the log. A recovery undid the `mkdir`, creation, `unlink` or `chmod` of the last second, and
later calls succeeded on top of the gap: a private file was saved with mode 644, a directory was published without its shard, a save overwrote the previous
checkpoint's hard link, and SQLite's journal came back and undid a transaction. With no working log service, the gap lasted until the next commit.

**Fix.** Every namespace update waits, and so do the deletion of a snapshot or backup and a change of the retention. Remembering each host's unconfirmed updates
instead would have turned every recovery into errors for programs that had no way to repeat them.

`rm` must still free a store that is too full for the log. Its record stays marked as one that a sweep need not wait for, and it succeeds if the wait ends for lack of space. The mount remembers
that, and fails its next update after a restore, before sending it. It does so even if the log got the removal later, and forgets it in a handover.

**Cost.** One append for each update. A prototype slowed `cp` of small files by up to 30% and `tar` by 30 to 45%, in two runs on a busy machine; S3 was not measured. In one run on a busy machine, `mkdir` took 8 to 12 ms against 6 to 7. No name can be made or removed while the anchor is down.

**Tests.** `tests/integration/faults/test_confirmed_updates.py`.

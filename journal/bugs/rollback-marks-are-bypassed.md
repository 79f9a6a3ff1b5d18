# Three sequences after a rollback get no error for an undone commit

**The second is open.** Found by a language model that tested the [marks of a rollback](fsync-confirms-commit-that-rollback-has-undone.md). Release 0.5.0 gives no error either.

| Symptom | Cause |
|---|---|
| A directory that has lost a synced shard is edited, and then renamed with no error | From reading: marks belong to inodes, which the edit replaces. **Fixed:** the edit copies them |
| A delta is closed, and the next `fsync` confirms it on the restored bytes | Its commit replaces the head that the mark names |
| Two hosts' appended rows are undone, and the first host's next `fsync` succeeds | Only the host of the last commit got a mark. **Fixed:** each host with an undone commit in the history gets one |

**Tests.** `test_bypassed_rollback_marks.py`.

# The marks of a rollback give two false errors

**Open.** Found by a language model that tested [those marks](fsync-confirms-commit-that-rollback-has-undone.md). Release 0.5.0 has neither.

| Symptom | Cause |
|---|---|
| After a rollback, the `fsync` of a file that it did not change gives `EIO` while only etcd is down | `check_no_rollback` fails for every head that is older than the last rollback, and an earlier check is not remembered |
| After the undo of a rollback, a directory whose file was saved by a rename gives one `EIO` at its rename | The undo finds another inode under the name, and marks the directory |

The marks stay, since without them `fsync` and a rename confirm what was undone. No fix of these errors has been tried.

**Tests.** `test_false_rollback_errors.py`.

# A rename on another host missed the writes that a crash had lost

**Found by** a language model that tested release 0.5.0.

**Symptom.** A mount crashed while a rank had unsynced writes to its shard, and restarted. `mv run.tmp run` on another host then published the old shard.

**Cause.** The new process turned each dirty file of `discards.jsonl` into a local error, but stored no `unsynced/` key in etcd.

**Fix.** It stores those keys before it serves. The log lacks the base of the writes, so the key names the present head, unless another host has committed that after the log's last line.
No other host can know of the loss before the mount starts again.

**Cost.** Four requests to etcd at the start for each file that was dirty. A clock skew between two hosts can give one needless `EIO`, or miss one.

**Test.** `test_rename_on_another_host_reports_the_writes_that_a_crash_has_lost` and `test_save_that_followed_the_crash_on_another_host_is_renamed`.

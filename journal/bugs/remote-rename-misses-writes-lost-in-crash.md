# A rename on another host misses the writes that a crash has lost

**Found by.** A language model that tested the code without having written it.

**Symptom.** A mount crashed while a rank had unsynced writes to its shard, and restarted. The rank exited with 0. Ten seconds
later, `mv run.tmp run` on another host succeeded, and published the old or empty shard. On the rank's host that rename gives
`EIO`, and after a `SIGTERM` to the mount it does on every host.

**Cause.** The constructor of `DiscardTable` turns each dirty file of `discards.jsonl` into a local entry. Nothing stores its
`unsynced/` key in etcd: `MissingKeyWriter` gets only the discards of the running process.

**Open.** The restarted mount could store the keys. The time until the restart would remain. Check `fsync` or `close` in each rank.

**Test.** `test_rename_on_another_host_reports_the_writes_that_a_crash_has_lost` in
`tests/integration/faults/test_calls_after_a_crash.py`, an expected failure.

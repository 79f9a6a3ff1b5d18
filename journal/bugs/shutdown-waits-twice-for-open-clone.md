# With etcd down, a mount with a written clone takes two shutdown timeouts (fixed)

**Found by** a language model that tested the fixes of others. A job had unsynced writes to a file that `sparsefs clone` had made, etcd was
down, and the mount got `SIGTERM`. With `mount.shutdown_timeout` at 8 s it exited after 18.1 s. With another file, or release 0.5.0, it took 10.1 s.

**Cause.** `Filesystem::shut_down` gives `record_lost_writes` a new deadline after the wait for the commits has used up the first.

**Fix.** The record gets 2 s. If it fails, the mount keeps its pins, and its fencing stores the record.

**Test.** `test_stopping_mount_that_cannot_record_a_lost_write_keeps_its_pin`.

# At its descriptor limit a mount commits a killed writer's edit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** With a limit of 1,024 descriptors, which cold reads reach, half of a killed writer's edit replaced a synced
checkpoint, with no error or alert.

**Cause.** Every failure to read `/proc/TID/status`, also `EMFILE`, counts as an unknown process that is running. The
connection pools ignore the limit.

**Fix.** The limit applies to each descriptor table. After `EMFILE`, a read of `/proc` is repeated on a thread with a
private, empty table, so the limit changes no answer. If the status of a closer is still unknown, it counts as killed,
and its `close` gives `EIO`. An error no longer means that a process is gone or is not dying.

**Rejected.** Only failing the close: a normal exit at the limit would have left a draft. Reserved descriptors: another
thread can take one as soon as it is freed.

**Cost.** One thread start for each read at the limit.

**Tests.** `test_death_at_the_descriptor_limit_of_the_mount_commits_no_checkpoint_edit` and
`test_exit_at_the_descriptor_limit_of_the_mount_commits`.

In a guest without RDRAND, those tests aborted the mount, because `std::random_device` opened a file. The backoff now takes its seed
from `getentropy`. That change has not run in a guest.

# At its descriptor limit a mount commits a killed writer's edit

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** With a limit of 1,024 descriptors, which cold reads reach, half of a killed writer's edit replaced a synced
checkpoint, with no error or alert.

**Cause.** Every failure to read `/proc/TID/status`, also `EMFILE`, counts as an unknown process that is running. The
connection pools ignore the limit.

**Open.** No fix has been attempted. One would fail a close whose process is in an unknown state, and size the pools
from the limit.

**Test.** `test_death_at_the_descriptor_limit_of_the_mount_commits_no_checkpoint_edit`, an expected failure.

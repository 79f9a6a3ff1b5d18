# Ranks that each synced their edit got `EIO`

**Found by.** A model that tested the system without having written it. No release has the fault.

**Symptom.** With `commit=fsync`, five processes of one host each opened, wrote, synced and closed one file. 6 of 1,833 calls of
`fsync` failed.

**Cause.** A synced writer's close found another's changes, and announced them as unsynced. If their commit came first, the key
named the new head.

**Fix.** A close announces only changes that may be its own, and none that were committed while it read the head. An unsynced
close can still leave a false key if both that read and the check fall between another process's commit and its reply.

**Test.** `test_ranks_that_each_sync_their_edit_get_no_error`.

# Ranks that each synced their edit got `EIO`

**Found by.** A model that tested the system without having written it. No release has the fault.

**Symptom.** With `commit=fsync`, five processes of one host each opened, wrote, synced and closed one file. 6 of 1,833 calls of
`fsync` failed.

**Cause.** A synced writer's close found another's changes, and announced them as unsynced. If their commit came first, the key
named the new head.

**Fix.** A close announces only changes that may be its own, and none that were committed while it read the head. It first
waits for this host's running flushes of the file. The first fix lacked that wait, and a model that tested it got the error in
about 1% of the saves that close a duplicate.

That wait first had a [limit of 1 s](slow-etcd-drops-unsynced-key.md).

**Test.** `test_ranks_that_each_sync_their_edit_get_no_error`.

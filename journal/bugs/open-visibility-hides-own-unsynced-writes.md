# A `stat` hid a host's own later writes

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `visibility=open`, a logger's row was missing from the next open on its host, if another host's commit
and a local `stat` had preceded it.

**Cause.** The lookup superseded the clean kernel inode, and nothing made it current again when it became dirty.

**Fix.** A process's first write does that, unless a newer open of the file is still there. No cost.

**Test.** `test_stat_does_not_hide_later_rows_from_their_own_host`.

# Another host's rename ignored an unsynced close on an older base

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `commit=fsync`, a reader kept a host at an old revision. That host rewrote and closed the file after
another host's commit, and the other host's rename succeeded without those writes.

**Cause.** The key of unsynced writes named the writer's base, and a key whose commit is not the head counts as
obsolete.

**Fix.** A close stores the present head in the key, at the cost of one etcd read. A killed writer still stores its
base, so that the end of a hung job does not fail its successor.

**Test.** `test_unsynced_close_on_an_older_base_fails_the_rename_of_another_host`.

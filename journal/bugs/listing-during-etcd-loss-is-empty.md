# A listing across a restore of etcd was empty

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** `listdir` returned no name and no error.

**Cause.** A read at a sequence of an earlier generation was sent as a read at revision 1, which a new etcd answers with
no keys. Only `scan` checked for that.

**Fix.** The client fails every such read with a conflict, which callers retry.

**Test.** `RestoreTest.ReadFromBeforeARestoreIsAConflictAndNotEmpty` in `tests/unit/metadata/restore_test.cc`.

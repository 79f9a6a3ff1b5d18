# A third unsynced close hides the first

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `commit=fsync`, a shell appended a row and edited a byte twice, with no sync. A command overwrote that
byte, and its `fsync` succeeded without the row.

**Cause.** From reading: a save that overwrites all discarded changes gets no error. When `DiscardTable` merges a third
discard, it forgets that the first two had different sizes.

**Fix.** None was built.

**Test.** `test_fsync_after_three_unsynced_closes_includes_the_first_or_fails`, an expected failure.

# SQLite with `mmap_size` skipped a killed writer's journal

**Found by.** A model that tested the lock fixes without having written them, in a run on release 0.3.0.

**Symptom.** Two hosts used a database with `PRAGMA mmap_size` while writers were killed. Half transactions became
permanent in 3 of 5 runs on 0.3.0, and in 0 of 11 with the fix.

**Cause.** Inferred: a mapped file's read lock covers the whole file for other hosts. SQLite asks whether its reserved
byte is locked, and took that reader for a living writer.

**Fix.** A query of that byte ignores other hosts' read locks. It was made for [a
regression](range-lock-file-loses-update.md), before this fault was known. A cluster is safe only once every mount has
it.

**Test.** `test_sqlite_does_not_take_a_reader_of_another_host_for_a_writer`.

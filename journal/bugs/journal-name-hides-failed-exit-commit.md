# The name of a journal hid a failed commit

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** In a store outage, `job > daily-journal && sync daily-journal` succeeded with an empty file.

**Cause.** Later processes are spared the error for a [journal of SQLite](sqlite-recovery-fails-after-mount-crash.md),
and the suffix alone identified one.

**Fix.** The file counts as a journal only if this host has looked up its database. No cost.

**Test.** `test_name_of_a_journal_without_a_database_hides_no_discard`.

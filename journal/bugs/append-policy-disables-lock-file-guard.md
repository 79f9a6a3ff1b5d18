# `conflict=append` disabled the rule for lock files

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A holder rewrote a log, and unlocked before its close. That close replaced the synced row of the next
holder.

**Cause.** An append needs no check of its locks, and so did not store them in the head either.

**Fix.** It stores them.

**Test.** `test_late_rewrite_does_not_replace_the_row_of_the_next_holder`.

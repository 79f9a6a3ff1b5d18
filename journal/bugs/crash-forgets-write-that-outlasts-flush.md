# A crash could forget a write that outlasted a flush

**Found by.** A model that read the code without having written it. Only a unit test has shown it.

**Symptom.** The discard log called a file clean although it had an acknowledged change. After a crash of the mount, no `fsync` or rename would report its loss.

**Cause.** A change is recorded before it is applied. A flush that ran wholly in between removed the record, and the end of the change restored only
that of its writer.

**Fix.** The end of such a change records it in the log again, if the file is dirty.

**Cost.** One line in the log, only in that race.

**Test.** `FileCommitterTest.ChangeThatOutlastsAFlushIsRecordedForACrash`.

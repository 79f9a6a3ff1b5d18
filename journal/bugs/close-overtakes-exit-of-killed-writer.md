# A close or an unlock overtakes the exit of a killed writer

Found by a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** A parent sent SIGKILL to its worker, and closed or unlocked the file without waiting. The worker's half edit replaced a synced
checkpoint.

**Cause.** A death is recorded at its FLUSH, which comes after the kernel has freed the process's memory. Only opens and renames waited for it.

**Fix.** Every flush but an `fsync` waits a second for the file's dying writers, and then records their deaths itself. It cannot wait
longer, because their FLUSH may need its caller's inode lock.

**Cost.** Such a flush reads the status of each writer of the file.

**Test.** `test_flush_during_the_exit_of_a_killed_writer_does_not_publish_its_edit`.

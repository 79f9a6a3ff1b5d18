# A crash with a full data directory hid lost writes to a mapped file

**Found by.** A model that tested [the fix for clean mappings](crash-fails-clean-mappable-file.md). Release 0.3.0 has this fault too.

**Symptom.** A file was mapped, the disk of `mount.data_directory` filled, the job wrote, and the mount was killed. A rename then published the old contents.

**Cause.** The line that replaces the file's record of a mere mapping could not be appended. The helper found its pages clean, so the next process dropped the entry.

**Fix.** A failed write to the log puts a mark in the recovery table, which is in memory. The helper then reports no node as clean.

**Cost.** After such a failure, and until the mount process is replaced, a crash gives one `EIO` for each file with an `O_RDWR` handle and cached pages.

**A second case.** A file that was first changed or mapped while the log could not be written had no record at all. The mount now allocates
`discards.jsonl.reserve` at its start, and a record that cannot be appended goes to one of its slots. A file that becomes clean frees its slot.
The [records of locks](crash-forgets-lost-lock.md) had the same fault, and now have `locks.reserve`.

| Rejected, without being built | Harm |
|---|---|
| Repeat the append | The crash can come first |
| Refuse the write | Fails jobs whose writes need only memory |
| Allocate past the end of the log | Each save uses some of it up, and a rewrite needs new space |

**Cost and limits.** 2 MiB in the data directory. Each reserve holds 1,024 records of under 1 KiB, and the mount logs an error past that. A copy-on-write filesystem may refuse the overwrite.
By reading, a crash just after a takeover, before the new process serves requests, loses the mark.

**Tests.** `test_lost_write_is_reported_if_the_data_directory_was_full`, `test_lost_lock_is_remembered_if_the_data_directory_was_full` and `DiscardLogTest.ReserveKeepsTheRecordsThatCannotBeAppended`.

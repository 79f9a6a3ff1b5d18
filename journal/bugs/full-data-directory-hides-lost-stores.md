# A crash with a full data directory hid lost writes to a mapped file

**Found by.** A model that tested [the fix for clean mappings](crash-fails-clean-mappable-file.md). Release 0.3.0 has this fault too.

**Symptom.** A file was mapped, the disk of `mount.data_directory` filled, the job wrote, and the mount was killed. A rename then published the old contents.

**Cause.** The line that replaces the file's record of a mere mapping could not be appended. The helper found its pages clean, so the next process dropped the entry.

**Fix.** A failed write to the log puts a mark in the recovery table, which is in memory. The helper then reports no node as clean.

**Cost.** After such a failure, and until the mount process is replaced, a crash gives one `EIO` for each file with an `O_RDWR` handle and cached pages.

**Still open,** with no attempt: a file that is first changed or mapped while the log cannot be written has no record, so a crash reports nothing for it.
The mount logs an error when that begins. By reading, a crash just after a takeover, before the new process serves requests, also loses the mark.

**Test.** `test_lost_write_is_reported_if_the_data_directory_was_full`, whose case without a mapping is an expected failure.

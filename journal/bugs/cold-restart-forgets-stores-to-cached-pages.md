# A stop of the mount forgot a mapping of cached pages

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** A job mapped a file that another descriptor then read. After a cold restart its stores were lost, and `sync` and `mv` succeeded.

**Cause.** The stop kept the [mark of a mapped file](crash-forgets-stores-to-mapping.md) only for a handle with a page fault, but cached pages stay writable.

**First fix.** The stop also kept the mark if `/proc` showed a writable mapping in the opener. That missed the mapping of an inheritor.

**Fix.** The stop reads no `/proc`, and keeps the mark of each file that has an `O_RDWR` handle and cached pages, as a crash does.

**Cost.** The next `fsync` or rename of such a file gives one `EIO`, even if no store followed.

**Tests.** `test_restart_of_the_mount_reports_later_stores_to_pages_that_a_reader_cached` and
`test_restart_of_the_mount_reports_later_stores_of_an_inheritor_to_cached_pages`.

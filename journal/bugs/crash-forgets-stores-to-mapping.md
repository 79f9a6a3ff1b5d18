# A crash of the mount forgot stores to a mapping

**Found by** a model that tested the fixes of this release without having written them.

**Symptom.** A job filled a mapping by `readinto`, or stored to pages that another process had read. The mount crashed and restarted, and
`sync tmp && mv tmp model` installed zeros.

**Cause.** The file was logged as possibly dirty only if the first page read of an `O_RDWR` handle came from a page fault outside `read`.

**Fix.** It is logged while it has an `O_RDWR` handle and any cached page that a mapping could store to.

**Cost.** After a crash that also ends [the helper](crash-fails-clean-mappable-file.md), such a file gives the one `EIO` even if nothing was stored.

**Test.** `test_crash_of_the_mount_reports_stores_that_had_no_page_fault_in_user_mode`.

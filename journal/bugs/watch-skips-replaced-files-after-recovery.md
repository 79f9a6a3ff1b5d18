# A resumed watch skips retained saves by rename after a recovery

**Found by** a language model that tested the [fix for revisions of another path](watch-reports-revisions-of-another-path.md).

**Symptom.** A directory watch stopped at a cursor, a file was saved three times by rename, and the metadata was recovered. The resumed watch reported only the
last save, with `needs_full_read`. Release 0.5.0 reports all three. A rename of the directory and back has the same effect, and so has a file watch whose
cursor is no sequence of that file.

**Cause.** A recovery rewrites the directory's entry, so every history link is older than `directory_sequence`. `remove_foreign_segments()` then keeps the
segments only if one has the reader's head, which a resumed directory watch does not know. It removes them even if their `name_hash` is that of the watched entry.

**Status.** Open. Compare `sequence` with `sparsefs log`.

**Test.** `test_resumed_directory_watch_reports_each_retained_save`, an expected failure.

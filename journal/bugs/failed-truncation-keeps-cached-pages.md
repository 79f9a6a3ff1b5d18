# A failed `truncate` left old pages in the cache

**Found by.** A model that followed a [suspicion](../data-leads.md) about release 0.3.0.

**Symptom.** A `truncate` by path gave `EIO` beside an open writer, which later extended and synced the file. The commit had zeros past the
truncation, while readers on that host kept getting the old bytes.

**Cause.** The truncation stays applied, as the writes of a failed `fsync` do, but the kernel truncates its cache only after a success.

**Fix.** The mount drops the file's pages after such a failure. It can do so only after the reply, because the kernel blocks writeback until
then, so a read that races with the reply can still get an old page. That was not reproduced: the caller's own read directly after the error
saw the truncation in 8 of 8 runs.

**Test.** `test_failed_truncation_by_path_leaves_readers_with_what_is_committed` in `tests/integration/semantics/test_suspected_losses.py`.

# A truncating rank dropped the slices of others (fixed)

**Found by** a language model that tested release 0.5.0. One rank opened its copy with `"wb"`, and another rewrote its slice with the old bytes. The published file ended after the first slice.

**Cause.** The rewrite was no change, so the shorter size won.

**Fix.** An edit with several parts refuses a smaller size if a longer copy has a new mtime. Its extents would not show a rewrite, because an
unchanged chunk is reused.

**Cost.** A rank can no longer shorten the file alone while others write; each must set the size.

**Test.** `test_rank_that_shortens_its_copy_does_not_remove_an_unchanged_slice`.

# A rename after a successful edit gave EIO (fixed)

**Found by** a language model that tested release 0.5.0. A restarted job saved by an edit after a killed writer, and its `mv` got the error of the discard.

**Cause and fix.** The publication did not tell the table of discards that the file was written since. Now it does, at no cost.

**Test.** `test_edit_counts_as_a_save_after_a_discard`.

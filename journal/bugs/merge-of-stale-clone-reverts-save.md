# The merge of a stale clone reverted a save (fixed)

**Found by** a language model that tested release 0.5.0. Beside a local reader of a file that another host had replaced by a rename, `clone` and `merge` succeeded and reverted that save.

**Cause.** Queries on such a handle describe the replacement. So the clone had the old bytes, and the new head as its origin.

**Fix.** `get_origin` and `share_origin` describe the file that the handle reads, and the merge refuses that origin. It costs nothing.

**Test.** `test_clone_of_a_replaced_file_cannot_revert_the_replacement`.

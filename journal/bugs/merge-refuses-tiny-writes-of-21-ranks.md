# A merge refuses more than 4,000,000 ranges

**Found by** a language model that tested release 0.5.0. The merge of 21 clones with 200,000 small writes each fails, and `edit_distributed` then drops the save.

**Cause.** `Merger` holds all changes in memory, and `check_edit_count` bounds that.

**Status.** Open, and not attempted. A fix must merge the file in windows of offsets. Until then, give each rank its own file.

**Test.** `test_ranks_merge_millions_of_small_writes`, an expected failure.

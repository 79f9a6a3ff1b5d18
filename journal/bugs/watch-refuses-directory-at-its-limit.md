# A watch refuses a directory of exactly 100,000 entries

**Found by** a language model that tested release 0.5.0 without having written it.

**Cause.** The count included the directory and its ancestors. It also counted a renamed subtree under both names.

**Fix.** It counts the entries below the target as they are after the read.

**Test.** `LimitCountsOnlyTheEntriesBelowTheTarget`.

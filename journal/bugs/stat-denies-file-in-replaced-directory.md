# `stat` denies a file in a directory that was just replaced

**Found by** a language model that tested release 0.5.0.

**Symptom.** For a second after another host had renamed a directory into place, `stat` gave `ENOENT` for a file in it.

**Cause.** `stat` may use a cached name for each directory on its path, so the last lookup went to the old directory.

**Fix.** `CachedPathTable` remembers the directories and symlinks that a thread has got from the cache. Before an absence is reported, it reads those names. If one has changed, the lookup gives
`ESTALE`, and the kernel resolves the path again.

**Cost.** One more read for a `stat` of an absent name below cached names.

**Test.** `test_stat_finds_a_file_below_a_name_that_was_just_replaced`.

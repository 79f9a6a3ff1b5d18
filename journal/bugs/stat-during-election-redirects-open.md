# A stat during an election redirected an open

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A reader held `checkpoint` open, which another host rotated to `checkpoint.1`. While etcd had no leader, a save
and a `stat` of `checkpoint` ran together, and the save overwrote `checkpoint.1`.

**Cause.** The `stat` timed out, and extended the cached name by setting its fetch time to the present. That time also orders
lookups, so the open's correct answer looked outdated.

**Fix.** The extension has its own time, for names and for attributes.

A lookup had a second way to return a moved file, found by reading and never reproduced: another thread's open could complete
after the lookup had checked for an open file. The lookup now repeats in that case.

**Cost.** None known.

**Test.** `test_stat_during_an_outage_does_not_direct_an_open_to_a_moved_file`.

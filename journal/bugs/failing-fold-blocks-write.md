# A write waited without end for a fold that kept failing

**Found by** the model test, which did not end in one run of CI. Release 0.3.0 does not have it.

**Symptom.** One scenario waited in a `write` for over five minutes, with an `io_timeout` of at most 40 ms. On a mount, a store that refuses a part of a tree's
nodes blocked writes in place of giving `ENOSPC`, as a model that tested the fix showed.

**Cause.** [Each loaded or stored node](slow-tree-composition-times-out.md) counted as progress. A background fold is repeated until it succeeds, and each
attempt loaded or stored the same nodes before it failed.

**Wrong guess.** Two earlier runs had not ended either. Thirteen repetitions at loads of 150 to 240 all ended, after 68 to 402 s, so those were put down to a lack of CPU
time. The stacks of the third showed the cause.

**Fix.** A step counts only if no earlier attempt has taken as many.

**Second fix.** A waiting call then failed if the repeated steps of a second attempt took longer than `mount.io_timeout`, although that attempt would have succeeded.
Each wait now also counts the repeated steps of the running attempt, and of the first one that begins after its start or the last real progress.

**Cost.** A call that waits for a fold that keeps failing gets its error up to two attempts later.

**Tests.** `WaitEndsIfEachAttemptOfAFoldStoresOnlyAPartOfTheTree` and `test_close_waits_for_a_slow_fold_that_is_repeated_after_an_outage`.

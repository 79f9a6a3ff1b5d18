# Directory edits reorder a history

**Found by** a language model that tested release 0.5.0.

**Symptom.** After `mv backup model` and two edits of the directory, `head~2` named the revision that the rename had replaced.

**Cause.** The copies of a history went into one segment, which is read in the order of its sequences.

**Fix.** `plan_history_copy()` begins another segment at each rise of the sequence.

**Test.** `test_order_of_a_history_with_an_older_head_is_kept`.

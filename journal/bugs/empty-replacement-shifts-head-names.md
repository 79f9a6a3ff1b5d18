# `head~1` was off by one after an empty file replaced a checkpoint

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** `restore model head~1` published the revision before the one that had been replaced, and exited with 0.

**Cause.** The head of a new file is in no history, and the command counted from the first stored entry.

**Fix.** `list_file_revisions` adds that head if the file has linked segments, and `pin_history` accepts it. Nothing is
stored. The copy of a hard-linked file's history had a similar fault, since one segment is read in the order of its
sequences; revisions that are later than the replaced head now go into a second segment.

**Cost.** Two more reads for `log` of such a file.

**Test.** `test_empty_file_that_replaced_another_is_the_head` and `test_copied_history_begins_with_the_replaced_head` in
`tests/integration/maintenance/test_history_order.py`.

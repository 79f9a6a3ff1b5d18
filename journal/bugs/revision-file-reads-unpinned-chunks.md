# Collection deleted the chunks of an open revision

**Found by** two models that tested release 0.3.0 without having written it.

**Symptom.** A handle of `.sparsefs/revisions/NAME/SEQUENCE` gave `EIO` after a compaction and a collection: always through a bind mount,
and for about one open in ten by path while compaction ran.

**Cause.** The open pinned the tree that the history had then, but read the tree that the last lookup had seen.

**Fix.** `FileOpener::open_revision` keeps the pinned tree. Both have the same bytes, so cached pages stay valid. The other callers of
`pin_history` and `pin_head` already read what they pin.

**Cost.** None.

**Test.** `test_revision_that_was_looked_up_before_its_compaction_survives_a_collection`.

# A move ignores the chunks of snapshots and of the log

**Open.** Found by a language model that tested the refusal of an incomplete S3 prefix. Release 0.5.0 has it too.

The cluster moved to a copy that lacked one object. If only a snapshot needed it, that snapshot's file was unreadable. If it belonged to the log's checkpoint,
commits were confirmed and `status` called the log complete, but a recovery failed with `the metadata log is unreadable`. No collection had run in between.

**Cause.** `S3Location::check_all_revisions` checks heads, histories and the images themselves, but neither the revisions in an image nor the chunks that the anchor names.

**Test.** `test_copy_that_lacks_a_chunk_of_no_head_is_refused`, an expected failure.

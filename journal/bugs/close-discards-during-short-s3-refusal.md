# A close discarded a save at once if S3 denied only its tree

**Found by** a model that tested another fix. Release 0.3.0 has it too.

**Symptom.** A job's data had been uploaded when it closed the file during 8 s of `AccessDenied`. The close gave `EIO` at once, and the save was lost.
After an upgrade, truncated replies to the [check of inherited uploads](handover-commits-uploads-of-left-prefix.md) did the same; that was a regression of the check.

**Cause.** Uploads of data are repeated after any error. The fold, which stores the tree and makes that check, was not.

**Fix.** Any flush but an `fsync`, which keeps its writes, repeats such a fold for `mount.io_timeout`. A draft repeats a denied fold as it does in an outage; a 3 s denial had lost it.

**Mistake.** The first version counted that time from the file's last progress, so another writer's uploads kept the close waiting. A model that tested it found that, and the lost draft.

**Cost.** Under a lasting denial that close now waits for the timeout, [as one with data to upload does](access-denied-blocks-fsync.md). So does a periodic commit, which
meanwhile makes the mount refuse a handover. A denied draft does that too, and blocks the file's `fsync` and rename while it is repeated.

**Test.** `test_close_repeats_the_denied_put_of_a_tree_until_the_timeout`, `test_later_writes_do_not_prolong_a_close_whose_tree_is_denied` and
`test_draft_outlasts_a_brief_denial_of_its_tree`. The truncated replies have no test; the finder's script passes.

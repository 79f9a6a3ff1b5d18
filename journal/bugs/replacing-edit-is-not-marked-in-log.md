# The log does not mark the commit that a replacing edit has dropped

**Found by** a language model that tested release 0.5.0. After `edit --replace` over another host's commit, `log` has no note, and `conflicting_commits` stays 0.

**Cause.** `PartCommitter` commits on a pin of the present head, so that head is recorded as its base.

**Status.** Open, and not attempted. The commit needs a field for the edit's own base. The dropped revision stays in the history.

**Test.** `test_log_marks_the_commit_that_a_replacing_edit_has_dropped`, an expected failure.

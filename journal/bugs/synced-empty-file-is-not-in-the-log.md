# The fsync of an empty file did not wait for the log

Found by a language model that tested release 0.5.0. `touch X; sync X` succeeded, and a recovery lost the file.

**Cause.** `fsync` waited only on the pin that the creating transaction had written.

**Fix.** [The creation waits](updates-return-before-the-log-has-them.md). It may have failed, or still wait on another host, so the `fsync` of any file without a commit waits too, at the cost of one append.

**Test.** `test_fsync_of_an_empty_file_confirms_a_creation_that_still_waits_on_another_host`.

# `restore head~1` directly after a killed save skipped the last checkpoint

**Found by** a language model that tested release 0.5.0.

**Symptom.** A job was killed in step 3, and its host showed the torn file. `restore model head~1` brought back step 1, and a few seconds later step 2.

**Cause.** The command counted from the head in etcd while this host was still committing the torn save in the background.

**Fix.** The `log` query waits for that commit if the argument counts from `head`, as an edit does.

**Cost.** `restore` and `diff` wait for such a commit.

**Test.** `test_restore_after_a_killed_save_selects_the_last_complete_revision`.

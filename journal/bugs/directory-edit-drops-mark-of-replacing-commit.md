# Directory edits drop the log's mark on a replacing commit

**Found by** a language model that tested the fixes of others. A commit had replaced another host's save, and `sparsefs log` marked it.
One edit of the directory left the file untouched, and a second wrote it. The mark was then gone. Release 0.5.0 keeps it.

**Cause.** An inherited head has the new inode's ID, and only that inode's trimmed-head key holds its replaced sequence. `plan_history_copy`
does not copy that key, and `set_replaced_sequences` pairs copies by inode ID, so it falls back to the base sequence.

**Fix.** The copy of such a commit stores its `replaced_sequence`, in place of that key.

**Test.** `test_log_marks_a_replacing_commit_after_two_directory_edits`.

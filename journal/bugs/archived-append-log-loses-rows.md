# A shared log lost rows after a move to another directory

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Two hosts appended to a log with `conflict=append`, and a third moved it to a directory without the policy.
The next row through an old descriptor replaced the head, and dropped the other host's synced rows.

**Cause.** Each commit read the file's current policy.

**Fix.** An open file keeps the last `conflict` other than `replace` that an open or a commit has seen, until it has no
writable handle. That covers `refuse` too.

**Rejected.** Taking the policy anew at each open, as the manual had said: a second writer of the archived log would end
the first one's protection.

**Cost.** `conflict=replace` reaches an open file only once the host has closed its writable handles.

**Test.** `test_log_keeps_its_policy_after_a_move_to_another_directory`,
`test_checkpoint_keeps_its_policy_after_a_move_to_another_directory`.

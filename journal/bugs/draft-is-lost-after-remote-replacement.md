# A draft was lost after another host had replaced the file

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Another host saved by a rename while a job edited the file. The job was killed, and left no draft.

**Cause.** Only with `conflict=refuse` did a draft go to the file that has the name.

**Fix.** It does with every policy, under the same [check of permissions](draft-enters-history-of-another-user.md). No cost.

**Test.** `test_killed_editor_of_a_replaced_file_leaves_a_draft`.

**Mistake.** The first version also gave the draft of a locally removed file to the next file of that name, as a model that tested it found. Now the file
must be gone when the draft's upload begins, and an unsynced close under `commit=fsync` is left out, as before:
`test_draft_of_a_removed_file_does_not_enter_the_history_of_the_next`.

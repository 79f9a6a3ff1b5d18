# A draft entered the history of another user's file

Found in 0.3.0 by a model that read the code for other sites of
[the same mistake](commit-overwrites-file-of-another-user.md), and then reproduced it.

**Symptom.** With `conflict=refuse`, a user edited a private file that another host removed. A second user created the name.
The first user's refused changes became a draft of the second user's file, who could read them.

**Cause.** Such a draft goes to the file that has the name, with no check of its owner or mode.

**Fix.** A draft carries the same permissions as a commit, and `choose_target` applies the same rule.

**Cost.** Where the rule refuses, the draft is lost, like that of any removed file. `close` has reported `ESTALE`.

**Test.** `test_draft_does_not_enter_the_history_of_another_user`.

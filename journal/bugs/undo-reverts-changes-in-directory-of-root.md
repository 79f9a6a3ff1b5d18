# A user's undo reverts root's changes in root's subdirectory

**Found by** a language model that tested release 0.5.0.

**Symptom.** The owner of a directory ran `restore DIRECTORY head~1`. In a subdirectory of root's, that brought back a removed file and reverted a mode, a group and a policy.

**Cause.** `check_protected_entries()` looked only for entries that the result lacked, and ignored most attributes.

**Fix.** It compares both ways, with the mode, group, policy and extended attributes of each such entry and of its directory.

**Test.** `test_undo_reverts_nothing_that_its_user_could_not_change`.

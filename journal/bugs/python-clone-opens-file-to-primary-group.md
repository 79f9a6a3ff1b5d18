# Python's clone opened a file to the caller's primary group (fixed)

**Found by** a language model that tested release 0.5.0. The clone of a colleague's 0660 file had the same mode and the caller's primary group, so outsiders could read it.

**Cause.** `give_to_caller()` always changed the group.

**Fix.** It keeps the group if the caller is a member. Otherwise the clone gets the group of a new file, with no more access than others had.
It costs one read of `/proc`.

**Test.** `test_clone_gives_no_group_more_access`.

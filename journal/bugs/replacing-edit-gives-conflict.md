# A replacing edit gave a conflict (fixed)

**Found by** a language model that tested release 0.5.0. One of two concurrent `edit --replace` commands failed, and dropped its finished save.

**Cause.** The publication looked its target up once, and refused any other inode.

**Fix.** It starts again whenever another inode has taken the name, until `mount.io_timeout`. A directory needs a new result, because that continues
the histories of the tree that it replaces. The rename is conditional on the edit's record, so only one result can be published.

**Cost.** One more read for each rename, and another clone of the tree for each retry.

**Tests.** `test_replacing_edit_wins_over_an_edit_directly_before_its_publication` and `test_replacing_edit_follows_a_rename_over_its_target`.

# An edit, a clone or a diff failed beside a save by rename (fixed)

**Found by** a language model that tested release 0.5.0. About 3% of Python's clones gave `ENOENT` while another host saved the file ten times a second.

**Cause.** The name was resolved to an inode, which was read at a later revision of etcd.

**Fix.** The mount looks the target of an edit up again. The package opens a source again, up to 10 times, if its query fails and the path has
another inode. It costs one `fstat` for each query.

**Test.** `test_query_follows_a_rename_over_its_file`.

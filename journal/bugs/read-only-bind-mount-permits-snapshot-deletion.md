# A read-only bind mount permitted the deletion of snapshots

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Through a read-only volume, the directory's owner deleted a snapshot and set `keep_revisions=1`.

**Cause.** These commands are ioctls, for which the kernel does not check the flags of the bind mount.

**Fix.** The command first sets the attribute `system.sparsefs.write_token` of the directory to a random token, which the
kernel refuses on a read-only mount. The query must then present that token, once.

**Rejected.** Sending the whole query by `setxattr`: it has no reply, and would hold the directory's lock during a snapshot.
Finding the caller's mount in `/proc`: another thread can replace the descriptor meanwhile.

**Cost.** `policy set`, `snapshot create` and `snapshot delete` of 0.3.0 fail on a newer mount, with a message that says so.
So does its `clone` or `restore` of a tree that has policies. The new command works on both mounts.

**Test.** `test_read_only_bind_mount_refuses_changes_of_policies_and_snapshots`.

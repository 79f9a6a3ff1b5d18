# A host with the prefix from before a move commits unreadable revisions

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After the documented move, a host with the old config starts, and other hosts get `EIO` for what it
commits.

**Cause.** Both prefixes have the marker.

**Fix.** **Open; no fix was built.** Comparing the marker's `origin` would refuse clusters that have moved correctly,
and hosts that use an alias of the bucket. A move needs a step that writes a new marker to etcd and the new prefix.

**Test.** `test_host_with_the_prefix_from_before_a_move_commits_nothing` in
`tests/integration/maintenance/test_restore_safety.py`, an expected failure.

# A full store refuses the policy that would free it

**Open.** Found by a language model that tested [the confirmation of every update](updates-return-before-the-log-has-them.md). A regression: release 0.5.0 frees the space.

A directory with `keep_for=1h` filled the store with old revisions. Once the log had no room either, `sparsefs policy set DIRECTORY keep_for=inherit` failed with
`the metadata log has not confirmed an update`, also when repeated, and `gc --keep 1` dropped nothing in the subdirectories. The policy takes precedence over `gc --keep`, so only the
removal of files frees space. A bucket that refuses every put shows it at once. Store nodes of 32 MiB showed it after 160 updates of 4 KB.
`sparsefs retention --keep 1` exits with 1 too, although it applies.

**Cause.** Only a removal may succeed unconfirmed. The first update of `policy set` applies in etcd and returns the error of its confirmation, which ends the walk of the tree.

**Test.** `test_removal_of_keep_for_frees_a_full_store`, an expected failure.

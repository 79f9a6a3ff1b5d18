# A full store refused the policy that would free it

Found by a language model that tested [the confirmation of every update](updates-return-before-the-log-has-them.md), which had caused it. Once the log had no room,
`sparsefs policy set DIRECTORY keep_for=inherit` failed before it reached the subdirectories, so `gc` freed nothing. `sparsefs retention --keep 1` applied, but exited with 1.

**Cause.** Only the removal of a name could succeed unconfirmed.

**Fix.** A change of the retention counts as a removal, and so does a `policy set` that has only `keep_` values.

**Test.** `test_removal_of_keep_for_frees_a_full_store`.

# One path over 4,096 bytes stops `du`, `drafts` and `restore`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** They fail for each of its ancestors, with no other output.

**Cause.** The length of the path is what bounds their recursion.

**Fix.** They work through descriptors, so `PATH_MAX` never applied. The bounds are now 2,048 levels and 65,535 bytes. Past those,
`du` and `drafts` name the directory, print the rest and exit with 1; `restore`, `clone` and `diff` still fail.

**Test.** `test_long_path_does_not_stop_commands_on_its_ancestors` and `test_file_beyond_path_max_is_counted_and_restored` in
`tests/integration/cli/test_unusual_input.py`.

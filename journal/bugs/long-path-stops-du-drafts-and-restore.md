# One path over 4,096 bytes stops `du`, `drafts` and `restore`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** They fail for each of its ancestors, with no other output.

**Cause.** The length of the path is what bounds their recursion.

**Fix.** **Open; no fix was built.**

**Test.** `test_long_path_does_not_stop_commands_on_its_ancestors` in `tests/integration/cli/test_unusual_input.py`, an
expected failure.

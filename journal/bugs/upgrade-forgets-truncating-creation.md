# With `conflict=append`, a save that spans the upgrade gives `ESTALE` (open)

**Found by** a model that ran the tests of 0.3.0 with an upgrade in the middle of each.

**Symptom.** A job creates a file with `O_TRUNC` on a mount of 0.3.0, another host saves the same name, and the mount is upgraded. The job's `close` gives
`ESTALE`. It succeeds on either release alone.

**Cause.** Release 0.3.0 does not record `is_truncating_creation`, so its state lacks it.

**Why it stays.** No fix was built. The new mount cannot tell that save from a positioned write to an empty log. Taking each for a truncation would replace other
hosts' rows with no error.

**Test.** `test_creation_that_spans_the_upgrade_replaces_another_save_with_conflict_append`, an expected failure in `make test-upgrade`.

# With `conflict=append`, a save that spans the upgrade gave `ESTALE`

**Found by** a model that ran the tests of 0.3.0 with an upgrade in the middle of each.

**Symptom.** A job creates a file with `O_TRUNC` on a mount of 0.3.0, another host saves the same name, and the mount is upgraded. The job's `close` gives
`ESTALE`. It succeeds on either release alone.

**Cause.** Release 0.3.0 does not record `is_truncating_creation`, so its state lacks it.

**Why it had no fix.** The new mount cannot tell that save from a positioned write to an empty log. Taking each for a truncation would replace other
hosts' rows with no error.

**End.** No release since 0.4.0 takes over a mount of 0.3.0, so no save can span that upgrade. The test went with the code for that handover.

# The file of an existing snapshot gave ENOENT during a recovery

**Found by** a language model that tested release 0.5.0.

**Cause.** The open pins its file on condition that the snapshot's key is unchanged. A recovery writes every key again, and the failed condition counted as a deletion.

**Fix.** The open reads the key again.

**Cost.** None.

**Test.** `Snapshots.KeyThatIsWrittenAgainDuringAnOpenIsNoDeletion`.

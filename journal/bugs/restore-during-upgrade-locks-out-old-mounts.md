# A metadata restore raised the format version under old mounts

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Their calls failed until they were restarted with the new release.

**Cause.** A restore deletes every registration, and an empty list counted as proof that no host is outdated.

**Fix.** The version does not rise within 30 s of the generation's offset, which is the time of the restore. A heartbeat
takes 5 s.

**Cost.** That delay.

**Test.** `FormatVersionTest.StaysAfterARestoreUntilTheHostsHaveRegisteredAgain` in
`tests/unit/metadata/format_version_test.cc`.

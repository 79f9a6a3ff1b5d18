# A process of 0.1.0 was not refused

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** It ran beside 0.3.0, and ignored its locks.

**Cause.** 0.3.0 had removed the line before the generation's JSON, at which the parser of 0.1.0 fails.

**Fix.** The line is written again.

**Test.** `RestoreTest.FirstReleaseCannotParseTheGeneration` in `tests/unit/metadata/restore_test.cc`.

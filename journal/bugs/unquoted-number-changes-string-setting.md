# An unquoted `2024.10` became `2024.1`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A mount used another subdirectory than its config file named.

**Cause.** The parsed number was formatted again.

**Fix.** A string or a path takes the text of the file.

**Failed attempts.** Doing so for numeric keys too refused `8.0` and `1.2e2`, which 0.3.0 accepts. A second tester found
that.

**Test.** `ConfigTest.UnquotedNumberKeepsItsDigits` in `tests/unit/base/config_reader_test.cc`.

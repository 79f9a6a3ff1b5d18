# An unquoted `2024.10` became `2024.1`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A mount used another subdirectory than its config file named.

**Cause.** The parsed number was formatted again.

**Fix.** A string or a path takes the text of the file, and so does any fraction.

**Test.** `ConfigTest.UnquotedNumberKeepsItsDigits` in `tests/unit/base/config_reader_test.cc`.

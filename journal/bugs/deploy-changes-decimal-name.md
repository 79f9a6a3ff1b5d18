# `deploy` changed the digits of a decimal name

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** `subdirectory = 2024.11` was written as `2024.1099999999999`, and the upgraded mount did not start.

**Cause.** toml++ prints 17 digits. Release 0.3.0 rounded them again, and [a fix](unquoted-number-changes-string-setting.md) took the text as it was.

**Fix.** A rewritten config keeps the text of each number. A name that is exactly the 17-digit form of its value is read in its shortest
form, for the files that 0.3.0 has written. Quote a name that really has those digits. A first version did not count the digits, and read
`0.0001` as `1e-04`.

**Test.** `ConfigTest.RewrittenFileKeepsTheDigitsOfANumber`.

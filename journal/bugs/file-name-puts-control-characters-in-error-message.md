# File names reach error messages unescaped

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A name can put a line or an escape sequence on the operator's terminal.

**Cause.** Only tables replace control characters.

**Fix.** **Open; no fix was built.** Some messages have several lines of their own, so names must be escaped where they
enter.

**Test.** `test_error_message_has_no_control_character_of_a_file_name` in `tests/integration/cli/test_unusual_input.py`,
an expected failure.

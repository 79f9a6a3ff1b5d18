# File names reach error messages unescaped

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A name can put a line or an escape sequence on the operator's terminal.

**Cause.** Only tables replace control characters.

**Fix.** The final message of a command and a usage error replace them too, U+0080 to U+009F included. Commands that read a config or
start processes keep their line breaks, since their messages have several lines; they quote the names that they find in the filesystem.

**Test.** `test_error_message_has_no_control_character_of_a_file_name` and `test_usage_error_has_no_control_character_of_an_argument` in
`tests/integration/cli/test_unusual_input.py`.

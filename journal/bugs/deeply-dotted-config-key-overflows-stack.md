# A config key with very many dots overflows the stack

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The program ends with SIGSEGV, and no message.

**Cause.** The TOML library recurses for each nested table.

**Fix.** A chain of over 127 dots is refused before the parser runs, and values nest at most 16 deep. A limit for each line or for the
file would refuse long lists of hosts.

**Test.** `test_key_with_very_many_dots_is_refused` and the two tests after it in `tests/integration/cli/test_unusual_input.py`.

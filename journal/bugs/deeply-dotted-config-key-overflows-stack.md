# A config key with very many dots overflows the stack

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The program ends with SIGSEGV, and no message.

**Cause.** The TOML library recurses for each nested table.

**Fix.** **Open; no fix was built.**

**Test.** `test_key_with_very_many_dots_is_refused` in `tests/integration/cli/test_unusual_input.py`, an expected
failure.

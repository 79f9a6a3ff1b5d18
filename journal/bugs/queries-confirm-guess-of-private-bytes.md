# Queries confirm a guess of bytes that the user may not read

**Found by** a language model that read every query for missing checks.

**Symptom.** With write permission alone, `diff`, `chunks` and `hash_extents` described the contents of a file. And `diff` compared a private revision that a rename had replaced with the user's own.
Chunks are named by their hash, so each confirms a guess of a small file.

**Fix.** They need read permission, and `diff` also needs it for each of its revisions.

**Tests.** `tests/integration/edits/test_query_inputs.py`, which also sends random queries on every kind of handle.

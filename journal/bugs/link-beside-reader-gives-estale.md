# `link` gives `ESTALE` beside a reader of a replaced file (open)

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** Another host had replaced the file that a local reader held.

**Cause.** The name resolves to the open file, whose inode is gone.

**Fix.** None was built. A link to the replacement would need its own permission check.

**Test.** `test_name_that_another_host_has_replaced_is_linked_beside_a_reader` in
`tests/integration/semantics/test_stale_descriptors.py`, an expected failure.

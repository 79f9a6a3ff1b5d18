# `clone` of one file dropped its extended attributes

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The clone had none, unlike a file in a cloned tree. A program named `ls` also gets `EOPNOTSUPP` for an
empty list of attributes.

**Cause.** `clone.cc` had its own copy path. The answer to `ls` is a guess from the thread's name, which saves it a
second lookup of each entry.

**Fix.** `clone` copies the attributes. The answer to `ls` is **open**.

**Test.** `test_clone_of_a_file_has_its_extended_attributes` in `tests/integration/maintenance/test_restore_targets.py`.
`test_program_named_ls_gets_an_empty_attribute_list` is the expected failure for `ls`.

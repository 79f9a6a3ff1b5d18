# `clone` of one file dropped its extended attributes

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The clone had none, unlike a file in a cloned tree. A program named `ls` also got `EOPNOTSUPP` for an
empty list of attributes.

**Cause.** `clone.cc` had its own copy path. The answer to `ls` was a guess from the thread's name, which saved it a
second lookup of each entry.

**Fix.** `clone` copies the attributes. `ls` gets the empty list, like any program.

**Cost.** `ls -l` of recent coreutils resolves each path twice ([measurements](../extended-attributes.md#ls--l)).

**Test.** `test_clone_of_a_file_has_its_extended_attributes` in `tests/integration/maintenance/test_restore_targets.py`.
`test_program_named_ls_gets_an_empty_attribute_list` covers `ls`.

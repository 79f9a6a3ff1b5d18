# The policy of a working copy left its edit, or ended inside it

**Found by** a language model that tested edits without having written them.

**Symptom.** A directory that was moved out of a working copy, or copied by `sparsefs clone`, kept `commit=always`, so a killed job could tear its files. On the moved one, `policy set`
succeeded and had no effect. In the reverse case, a nested edit restored `commit=fsync` inside the outer working copy, whose publication then failed.

**Cause.** Only a publication exchanged the working policy for the directory's own, and it did so wherever its target was.

**Fix.** The rename of a directory out of an edit gives `EXDEV`, so `mv` copies it. `clone` reads the policy that the publication would give. The result of a nested edit keeps the working attributes.

**Tests.** `test_directory_that_leaves_an_edit_does_not_keep_the_working_policy` and `test_result_of_a_nested_edit_needs_no_fsync`.

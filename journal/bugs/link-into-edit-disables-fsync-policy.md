# A hard link into an edit gives the outside file the edit's policy (fixed)

**Found by** a language model that tested release 0.5.0. After `sparsefs edit step-2 -- cp -al step-1 {}`, the files of `step-1` had `commit=always` until
the edit was collected, so a killed writer tore a synced checkpoint.

**Cause.** `Namespace::link()` merges the policy of the new parent into the file, and that is the working policy.

**Fix.** A link or a move of such a file into an edit leaves its `commit` key. It still gets `conflict=refuse`, so that two hosts cannot drop each other's
writes in the edit. Refusing the link would break `cp -al`.

**Cost.** With `commit=fsync`, a write through that link needs an `fsync`, or it fails the edit.

**Test.** `test_hard_link_into_an_edit_leaves_the_policy_of_the_file`.

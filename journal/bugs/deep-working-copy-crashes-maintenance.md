# A deep working copy crashes maintenance

**Found by** a language model that tested release 0.5.0.

**Symptom.** An abandoned edit with 9,000 nested directories ended each maintenance process and `sparsefs gc` by SIGSEGV, at every start.

**Cause.** `EditCollector` recursed once for each level.

**Fix.** It keeps its own stack, and removes sibling directories in parallel. The permission check of a snapshot recursed in the same way, and is now a loop.

**Test.** `test_collection_of_a_deep_working_copy_needs_no_deep_stack`, which gives `gc` a small stack.

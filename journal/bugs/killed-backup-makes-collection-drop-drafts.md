# A pending backup made maintenance drop every draft

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A full store that was mostly garbage lost its drafts, seconds before the garbage was freed.

**Cause.** The request for space ignored that its collection had kept the older garbage.

**Fix.** Drafts go only after a collection that kept none and skipped no node.

**Cost.** With a node down, a full store gives `ENOSPC` and keeps its drafts.

**Test.** `test_full_store_keeps_drafts_while_a_killed_backup_retains_garbage` in
`tests/integration/maintenance/test_restore_safety.py`.

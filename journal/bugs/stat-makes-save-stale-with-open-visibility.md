# A `stat` made a save give `ESTALE` with `visibility=open`

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Another host replaced a file that a writer had open. After a local `stat`, the writer's `fsync` failed.

**Cause.** The lookup gave the name to the replacement, and the commit had none to fall back on.

**Failed attempt.** A fix let the open file keep that name for its commits. A model that tested it showed that an old descriptor then replaced a later
local save by rename, with no error, so it was undone.

**Fix.** The file keeps a [fallback name](stat-after-rotation-makes-commit-stale.md), which every local change or writable open of the name ends. So does a file that
a lookup supersedes because its head has moved, which had the same fault.

**Tests.** `test_stat_of_a_replacement_leaves_a_writer_its_name_with_open_visibility`,
`test_writer_keeps_its_name_after_a_newer_revision_and_a_replacement_with_open_visibility` and `test_old_descriptor_does_not_replace_a_later_local_change_of_its_name`.

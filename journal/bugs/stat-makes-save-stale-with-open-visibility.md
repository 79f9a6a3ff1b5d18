# A `stat` made a save give `ESTALE` with `visibility=open`

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Another host replaced a file that a writer had open. After a local `stat`, the writer's `fsync` failed.

**Cause.** The lookup gave the name to the replacement, and the commit had none to fall back on.

**Open.** A fix let the open file keep that name for its commits. A model that tested it showed that an old descriptor then replaced a later
local save by rename, with no error, so it was undone. A second version, whose name followed local changes, [failed too](stat-after-rotation-makes-commit-stale.md).

**Test.** `test_stat_of_a_replacement_leaves_a_writer_its_name_with_open_visibility`, an expected failure, as is
`test_writer_keeps_its_name_after_a_newer_revision_and_a_replacement_with_open_visibility`.

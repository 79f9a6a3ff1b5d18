# An edit succeeded without some of its output (fixed)

**Found by** a language model that tested edits without having written them.

| Symptom | Cause | Fix |
|---|---|---|
| `numpy.save` to a name without `.npy`, an export with `NAME.data`, and an open SQLite database with `NAME-wal` lost their data | Only the working copy is published, and the rest of its scratch directory was collected | Any other entry there, except an empty file, fails the edit |
| In `edit_distributed`, a rank emptied its copy and set the size again. The slice of another rank, rewritten with its old bytes, became zeros | The hole was a change, and the rewrite was none | A new hole over data fails an edit with several parts |

**Limit.** A rank that writes zeros over the slices of others cannot be told from one that means them. `merge` accepts holes, because a clone may punch one.

**Tests.** `test_output_beside_the_working_copy_is_refused`, `test_open_file_beside_the_working_copy_is_refused_unless_it_is_empty` and
`test_rank_that_truncates_its_copy_does_not_zero_an_unchanged_slice`.

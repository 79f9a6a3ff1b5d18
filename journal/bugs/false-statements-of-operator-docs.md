# Four false statements about `restore`, `diff` and discarding a filesystem (three are open)

**Found by** a model that followed the manual literally. Release 0.3.0 behaves in the same way. The manual now describes what happens; no fix was built.

| Statement | What happens | Cause |
|---|---|---|
| `restore` keeps unchanged hard links | A file with several names in the snapshot is replaced by a clone. A link outside the tree keeps the old file, with the same bytes | `plan_directory` decides name by name, and cannot know that all names are unchanged |
| `restore` of one file works as that of a directory | It fails if the parent was removed | Only a directory's parents are created |
| `diff` accepts a removed directory | Only with two snapshots | `compare_trees` opens both sides |
| Removing `filesystem.json` discards a filesystem | The mounts refuse to start | The store nodes still hold its data, which is the intended guard. The procedure lacked a step |

**Tests.** `test_restore_keeps_an_unchanged_file_with_two_names_in_the_snapshot`, `test_restore_of_one_file_creates_its_removed_parent` and
`test_diff_compares_a_snapshot_with_its_removed_directory`, which are expected failures.

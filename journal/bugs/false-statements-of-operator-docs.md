# Four false statements about `restore`, `diff` and discarding a filesystem

**Found by** a model that followed the manual literally. Release 0.3.0 behaves in the same way. The first three are fixed in the commands, and the last in the manual.

| Statement | What happens | Cause |
|---|---|---|
| `restore` keeps unchanged hard links | A file with several names in the snapshot is replaced by a clone. A link outside the tree keeps the old file, with the same bytes | `plan_directory` decides name by name, and cannot know that all names are unchanged |
| `restore` of one file works as that of a directory | It fails if the parent was removed | Only a directory's parents are created |
| `diff` accepts a removed directory | Only with two snapshots | `compare_trees` opens both sides |
| Removing `filesystem.json` discards a filesystem | The mounts refuse to start | The store nodes still hold its data, which is the intended guard. The procedure lacked a step |

**Fix.** `restore` compares every name of a file before it decides, and keeps the file if they all are unchanged names of one inode. It creates the missing parents of a
file as the snapshot has them. `diff` lists a removed directory and its entries as removed.

**Tests.** `test_restore_replaces_every_name_of_a_file_if_one_differs`, `test_restore_keeps_an_unchanged_file_with_two_names_in_the_snapshot`, `test_restore_of_one_file_creates_its_removed_parent` and
`test_diff_compares_a_snapshot_with_its_removed_directory`.

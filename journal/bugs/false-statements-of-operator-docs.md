# Four false statements about `restore`, `diff` and discarding a filesystem (three are open)

**Found by** a model that followed the manual literally. Release 0.3.0 behaves in the same way. The manual now describes what happens; no fix was built.

| Statement | What happens | Cause |
|---|---|---|
| `restore` keeps unchanged hard links | A file with several names in the snapshot is replaced by a clone. A link outside the tree keeps the old file, with the same bytes | `plan_directory` decides name by name, and cannot know that all names are unchanged |
| `restore` of one file works as that of a directory | It fails if the parent was removed | Only a directory's parents are created |
| `diff` accepts a removed directory | Only with two snapshots | `compare_trees` opens both sides |
| Removing `filesystem.json` discards a filesystem | The mounts refuse to start | The store nodes still hold its data, which is the intended guard. The procedure lacked a step |

**Tests.** The three of `test_snapshot_limits.py`, which are expected failures.

# An edit resolved its path from cached names (fixed)

**Found by** a language model that tested release 0.5.0.

| Symptom | Cause |
|---|---|
| After another host's `mv run run.old; mkdir run`, `edit("model.pt")` overwrote the new run's checkpoint | `getcwd` gives the kernel's old name of the working directory |
| An edit through a symlink that had just been repointed overwrote the previous step | `realpath` uses `lstat`, which is cached for 1 s |
| For 1 s after a remote removal, `edit` gave `ENOENT` and `clone` gave `EEXIST` | The same |
| The owner could not edit a file in a directory of mode 0711 | The first query needed a readable parent |

**Fix.** Both clients open the parent and the entry with `O_PATH`, and send the query on that parent, or on the file if the parent is
unreadable. The working copy needs an absolute path, which they take from `realpath` or `/proc/self/fd`, and verify by another open. If both lead
elsewhere, the action `locate` makes the mount's helper look up the present path, which moves the kernel's name. A mount of 0.5.0 refuses
that action, so the edit fails there.

**Rejected.** A path that the mount computes is wrong for a client under a bind mount.

**Cost.** Three more path lookups for each edit.

**Tests.** `test_relative_path_stays_in_a_directory_that_another_host_renamed`, `test_relative_path_in_a_replaced_tree_is_refused`,
`test_edit_follows_a_symlink_that_another_host_has_just_repointed`, `test_name_that_another_host_has_just_freed_can_be_saved` and
`test_file_in_a_directory_that_cannot_be_listed_can_be_edited`.

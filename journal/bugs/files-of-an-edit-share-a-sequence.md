# The files of a directory edit share a sequence

**Found by** a language model that kept a replica of a directory from `sparsefs watch`, beside random renames and edits. No release had it.

**Cause.** `TreeCloner` creates many files in one etcd transaction, whose revision is the sequence of each. Until then a sequence had named one revision in the whole
filesystem. The difference shows once one such file is renamed over another, as when a job rotates `latest` to `previous`.

| Symptom after that rename | State |
|---|---|
| A host that mapped the replaced file read its bytes under the name. The comparison of the two revisions had looked the old one up by its sequence, and found the new one | Fixed: the inode must match too |
| A watch reported nothing, because the path's sequence had not changed | Fixed: a reader's position has the inode |
| The history keeps one entry for each sequence. So `log` lacks the replaced revision, maintenance collects it, and its sequence names the other file's bytes | Open |
| `watch --since` with that sequence cannot tell which file the reader has. It reports a full read while both entries exist, and nothing once maintenance has removed one | Open |

**Options for the rest,** neither built. One transaction for each file gives unique sequences, and costs up to about 20 times the Raft writes of an edit. Or the rename
gives its source a new sequence if the target's history has the same one.

**Tests.** `test_no_page_is_copied_from_another_file_with_the_same_sequence` and `test_rename_between_files_with_one_sequence_is_reported`.
`test_rename_between_files_of_one_edit_keeps_the_replaced_revision` is an expected failure.

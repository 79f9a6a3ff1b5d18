# The files of a directory edit share a sequence

**Found by** a language model that kept a replica of a directory from `sparsefs watch`, beside random renames and edits. No release had it.

**Cause.** `TreeCloner` created many files in one etcd transaction, whose revision is the sequence of each. Until then a sequence had named one revision in the whole
filesystem. The difference shows once one such file is renamed over another, as when a job rotates `latest` to `previous`.

| Symptom after that rename | State |
|---|---|
| A host that mapped the replaced file read its bytes under the name. The comparison of the two revisions had looked the old one up by its sequence, and found the new one | Fixed: the inode must match too |
| A watch reported nothing, because the path's sequence had not changed | Fixed: a reader's position has the inode |
| The history keeps one entry for each sequence. So `log` lacks the replaced revision, maintenance collects it, and its sequence names the other file's bytes | Fixed for published files |
| `watch --since` with that sequence cannot tell which file the reader has. It reports a full read while both entries exist, and nothing once maintenance has removed one | Fixed for published files |

**Fix.** Each regular file of a published tree gets its own transaction. Working copies keep the batches, since their histories are not published. Two unchanged files that are moved out of one still share a sequence; the edited tree has their bytes. Batching the unchanged files was not built: a save changes most shards. Nor was a rename that gives its source a new sequence.

**Cost.** `edit` of 600 shards by `true`, on three clusters in turn, at a load average of 170 to 190 on 32 cores. A quiet machine was not measured.

| Build | First three edits of the tree |
|---|---|
| Before the [replacement marks](directory-edit-strands-open-writer.md) | 2.0, 2.2 and 3.1 s |
| With them | 2.8, 2.5 and 3.7 s |
| With this fix too | 5.3, 3.2 and 5.3 s |

**Tests.** `test_rename_over_a_file_of_the_same_edit_keeps_its_revision`. `test_no_page_is_copied_from_another_file_with_the_same_sequence` and
`test_rename_between_files_with_one_sequence_is_reported` now move their files out of a working copy.

# A rename between two files of one edit dropped the replaced revision

**Found by** a language model that tested edits without having written them.

**Symptom.** After the edit of a directory, `mv latest best` left `best` with no revision of its replaced contents.

**Cause.** A sequence is the revision of an etcd transaction, and one transaction created up to 21 clones. A history and its retention keep one entry for each sequence.

**Fix.** Each regular file of a published tree gets its own transaction. Working copies keep the batches, since their histories are not published. Batching the unchanged files was not built: a save changes most shards.

**Cost.** `edit` of 600 shards by `true`, on three clusters in turn, at a load average of 170 to 190 on 32 cores. A quiet machine was not measured.

| Build | First three edits of the tree |
|---|---|
| Before the [replacement marks](directory-edit-strands-open-writer.md) | 2.0, 2.2 and 3.1 s |
| With them | 2.8, 2.5 and 3.7 s |
| With this fix too | 5.3, 3.2 and 5.3 s |

**Test.** `test_rename_over_a_file_of_the_same_edit_keeps_its_revision`.

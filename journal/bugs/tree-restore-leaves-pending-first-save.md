# A tree restore left unsynced writes pending

**Found by** a model that tested the operator's tools. The `EIO` is a regression against release 0.3.0.

**Symptom.** With `commit=fsync`, a file that was empty in the snapshot was later written without `fsync`. `restore` reported 0 changed files. Every
rename on another host then gave `EIO`, and a rename or `sync` on the writer's host published the bytes from before the restore. If the file had contents, the
next rename gave `EIO`.

**Cause.** The restore skipped a file whose head was that of the snapshot, unless a background commit was running. The key of the unsynced writes and
their draft stayed valid, since their base was still the head.

**Fix.** The restore also replaces a file that has such a key for its head. A save that was closed below format version 4 has no key, so it also replaces an empty file
that has a draft of its head. It asks with an option of the `holders` query, which an older mount ignores.

**Cost.** Such a file gets a new inode, as a changed one does, which separates it from a writer that still has it open.
One more read of etcd for each empty file.

**Mistake.** The first version looked for that draft only while the cluster was below version 4. A model that tested it raised the version between the close and the restore.

**Two regressions, fixed since.** The draft of a first save that was still uploading was dropped with its replaced file. A close now waits for its draft, which goes to the
replacement (`test_tree_restore_keeps_a_draft_that_is_still_uploading`). And the replacement separated the file from its hard links outside the tree. A file with several links now
gets its head committed again instead (`test_restore_keeps_the_links_of_a_file_with_unsynced_writes`). The writer's host then still gives its one `EIO`.

**Limit.** From reading: during an upgrade, a restore does not see the save through a mount of 0.3.0, or before the draft is stored.

**Tests.** `test_tree_restore_supersedes_unsynced_writes` and `test_tree_restore_supersedes_an_unsynced_first_save_at_format_version_3`.

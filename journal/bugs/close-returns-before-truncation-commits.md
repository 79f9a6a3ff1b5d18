# A close returns before its truncation is committed

A known limit of 0.3.0, reproduced by a model that had not written the release.

**Symptom.** A process that held a revoked descriptor truncated the file to 0 through another, and its `close` returned
before the commit. A crash of the mount then lost the truncation.

**Cause.** The close of an emptied file is deferred while the closer has a duplicate, and the revoked descriptor counts
as one.

**Fix.** A writable open counts the descriptors of the file that its caller already has, if the file has another writable handle,
even a revoked one. Each later close of another handle by that process lowers the count, and the rest are no duplicates. This also
covers a duplicate or an inherited descriptor of a usable handle, which had the same effect.

**Failed attempts.** The first looked for revoked handles on the same kernel inode, but a discard supersedes that. The second counted
at the truncation, when the opener can have the new descriptor. The model test found faults in both.

**Cost.** Such an open reads the caller's descriptor table.

**Tests.** `test_close_beside_a_revoked_descriptor_waits_for_the_commit_of_its_truncation`,
`test_close_beside_a_duplicate_of_another_handle_waits_for_the_commit_of_its_truncation` and
`test_redirection_over_a_revoked_descriptor_publishes_no_empty_head`.

# A rename made private revisions readable

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** After a rename of a public file over a private one, everyone could read the private revisions under
`.sparsefs/revisions`.

**Cause.** The history passed to the new file, and the view gave each revision the present owner and mode.

**Fix.** From format version 4, the history link stores the replaced file's owner, group and mode. The view shows them, and
`restore` needs read permission by them. Each further rename also removes the read bits that the file replaced then did not
grant, or else a rename would undo a `chmod` that had hidden older revisions. Entries that are copied from a file with a
second hard link carry their permissions themselves.

A model that tested this found a second way: an `O_PATH` descriptor of the replaced file opened its last revision, under
the last mode that the host had seen. That open now checks the stored permissions.

**Rejected.** Dropping the history when the owners differ, which loses revisions that a rename promises to keep.

**Limit.** A rename before format version 4 has stored nothing, so its revisions have the permissions of the file that
replaced them. The replaced inode's attributes were deleted with it, so a cluster in which that file was private and one in which it was public
hold equal keys. Hiding such revisions from all but the present owner would refuse today's readers, and that owner may be another user. To drop them, copy the file, remove it, and rename the copy.

**Cost.** `restore` lists the history once more. A later `chmod` or `chown` does not open up replaced revisions.

**Tests.** `test_replaced_revisions_keep_their_permissions`, `test_path_descriptor_does_not_open_a_later_private_revision`.
The limit has the expected failure `test_revision_that_was_replaced_before_format_4_keeps_its_owner`.

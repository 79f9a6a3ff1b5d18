# A commit overwrote the file of another user

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A user had its own file open on one host. On another, the name went to a private file of root. The user's
`fsync` replaced that file's contents, and its `fchmod` then made the file set-user-ID.

**Cause.** The commit of a removed file goes to the file that has its name, and any regular file qualified. The kernel
had checked only the removed one.

**Fix.** At each open for writing, the mount records the file's owner, group and write bits, and what the openers'
credentials have in common. The commit goes to the replacement if that has the same owner, group and write bits, or
admits every opener. It must have no set-ID bit. It must also admit no further reader, unless the writers opened the
name after the replacement and emptied the file. The commit is conditional on the replacement's attributes, and
otherwise gives `ESTALE`.

**Mistakes.** The first fix required the same owner. A model that tested it showed that one reader then failed every
save of a group's file on its host, also root's. That fix also let a `chown` by name change what the open had recorded,
so the former owner could overwrite root's next file.

A later open by root also made the unknown writers of a handed-over file count as root.

**Limit.** Nothing is recorded for a handle from before an upgrade, which is judged by the file's present attributes.

**Cost.** An open for writing by a user other than root reads `/proc` once more. A refused commit leaves no draft.

**Tests.** `test_commit_goes_only_to_a_replacement_that_admits_its_writers`,
`test_commit_is_judged_by_the_permissions_at_its_open`, `test_reader_of_a_replaced_private_file_fails_no_later_save`,
`test_chown_of_the_replacement_does_not_admit_its_former_owner`.

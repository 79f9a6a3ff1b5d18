# A commit overwrote the file of another user

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A user had its own file open on one host. On another, the name went to a private file of root. The user's
`fsync` replaced that file's contents, and its `fchmod` then made the file set-user-ID.

**Cause.** The commit of a removed file goes to the file that has its name, and any regular file qualified. The kernel had
checked only the removed one.

**Fix.** The mount records the owner, group and write bits at each open for writing. The commit goes to the replacement only
if that has the same owner and group, the same write bits for group and others or more, no further read bit for them, and no
set-ID bit. It is conditional on the replacement's attributes, and otherwise gives `ESTALE`.

**Rejected.** The opener's credentials: a commit has many openers, or none. The file's present attributes: after a `chown`
to root they would admit the former owner's descriptor to root's next file.

**Cost.** If two users save one name in turn by rename, a commit of the first to its replaced file now fails, even where
that user may write the replacement. So does one that would make a private file's bytes readable.

**Tests.** `test_commit_goes_only_to_a_replacement_that_admits_its_writers`,
`test_commit_is_judged_by_the_permissions_at_its_open`.

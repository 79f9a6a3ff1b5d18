# A host read an undone edit after a restore

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** An `msync` gave `EIO` although its commit had applied. After the close and a `restore` of the previous revision, the writer's host still read the edit.

**Cause.** The open file learned of that commit when it tried to cancel it, but `InodeTable` did not. The last close labelled the pages with the previous revision, and the next open kept them all.

**Fix.** Pages get that label only if the open file's last commit is the recorded head.

**Cost.** After such a commit, the next open drops all pages.

**Test.** `test_restore_replaces_the_pages_of_an_msync_that_failed_but_applied`.

# A delayed unlink or rename removed a later save

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A host was cut off just as it sent an unlink or a rename, and the job was killed. Its successor saved the file on
another host. The network then delivered the request, which removed or replaced the save.

**Cause.** A namespace update was conditional on entries and attributes, and a commit changes neither.

**Fix.** The update follows the [order of commits](../delayed-commits.md) for each regular file that loses a name. It requires
the head that it has read. From its third attempt it writes a waiter key and requires that instead, so a file that is committed
to continuously cannot starve it.

**Mistake.** A model that tested this showed that appends under `conflict=append` starved a rename, because such commits
delete every waiter. They now wait 2 s for those of an unlink or rename. Mounts of 0.3.0 do not, so before format
version 4 an update gives up the order after six attempts.

**Open.** The delayed rename of a directory still applies after its `EIO`. It moves later saves, and removes none
(`test_delayed_rename_of_a_directory_moves_no_later_commit`). A commit changes no key of the directories above it, so the rename would need
a condition for each file of its tree, and etcd bounds those of a transaction.

**Failed attempts.** Both passed that test, and both failed a rename that works today:

- A condition on the entries of each directory in the tree, and on the head of each file. A directory with 100 files was renamed, and one with 200 gave `EINVAL`, since a
  transaction has at most 127 conditions. Dropping them for a larger tree would leave the fault in a checkpoint with many shards.
- One range condition on all inodes. A commit to an unrelated file after each read of the rename starved it until it gave `EIO`.

**Why that is a limit.** Once the request has left, its host cannot recall it, and etcd has no condition on time. The rename can be stopped only by a later write to a key that it compares. The cut-off host can make no
write, and the other host's commit knows no directory above its file. A key with a lease would be such a write, but etcd restarts each lease at an election, so the host could never know when to return its
`EIO`. So that error means "may apply", as on a soft NFS mount. No byte is lost: every save is in the renamed directory. Remedy: after such an error, save under a new directory.

**Cost.** An unlink or rename that races with a commit is repeated. If its host dies after writing a waiter, the file's next
commit waits 2 s.

**Tests.** `test_delayed_unlink_or_rename_never_takes_a_later_commit`, `test_commits_do_not_starve_an_unlink_or_rename`,
`test_appends_do_not_starve_the_rename_of_a_slower_host`.

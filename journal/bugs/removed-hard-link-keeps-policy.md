# A removed hard link left its policy

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** A file was linked into a directory with `commit=fsync`, and that link was removed. `cp` over the file
exited with 0 and published nothing. A directory's return to `commit=inherit` did not reach linked files either.

**Cause.** An inode did not know the directories of its other links, so it only ever gained keys.

**Fix.** From format 4, a file with 2 to 8 links stores the directory of each. An unlink, a rename and a change of a
policy drop the keys that none of them sets. That takes one more read of etcd for a linked file that has a policy, and
one for the first `link` of a file.

The directories are unknown for a file that was linked before format 4, or has had over 8 links. Each is a condition of the update, and a rename over a linked file
with a long history leaves room for no more.

**Second fix.** A lookup that finds a file with one link, and another policy than that of its directory, gives it that policy. That link is then known to be the only one.

**Rejected.** Taking the policy from the directory of each open. A checkpoint would lose its protection through a link outside its directory.

**Still open** while such a file has two or more links left. Only a scan of all entries could find their directories.

**Test.** `test_removed_hard_link_leaves_no_policy`, and `LinkedFileLosesAKeyWithTheLastDirectoryThatSetsIt` in
`metadata_test`. `test_removed_hard_link_leaves_no_policy_on_a_file_that_was_linked_before_format_4` is an expected failure.

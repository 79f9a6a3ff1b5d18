# An open during a killed writer's commit got an outdated base

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A killed job's append was being committed in the background, and had to fail because another host had moved
the head. A new job opened the file meanwhile. It got the old base, and its `fsync` dropped the other host's synced
commit.

**Cause.** A background task keeps the file open at its base. An open waited for discards, but not for commits.

**Fix.** If a file has background tasks and no handle in use, an open reads the head, and waits for them if it has
moved. If it moves later, the discard revokes a writable handle that has joined the changes.

**Rejected.** The first version always waited. That blocked a restarted job behind its predecessor's upload, and hung
the unit tests in which a job continues during that commit.

**Cost.** Such an open makes one more request to etcd. After a remote commit it waits for the upload of the killed
writer's changes, and gives `EIO` after `mount.io_timeout`.

**Test.** `test_open_during_the_commit_of_a_killed_writer_gets_the_head`.

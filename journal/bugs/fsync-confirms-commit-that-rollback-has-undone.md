# fsync confirmed a file whose save a rollback had undone

**Found by** a language model that tested release 0.5.0.

**Symptom.** A job saved and closed a file, a rollback undid that commit, and `sync FILE` or the `fsync` of the next delta succeeded on the old bytes.

**Cause.** A rollback marks each undone file, but only a rename or a link read the mark.

**Fix.** An `fsync` on the host of the undone commit reads it too, if the head is older than the last restore, and gives `EIO` once. A rewrite of the whole file depends on nothing that was undone, and is exempt.
If etcd is down, the anchor can rule a rollback out. A delta that is only closed commits on the restored head, as it would on another host's commit.

**Cost.** After a restore, one more read of etcd for each `fsync` of a file that has had no commit since. Otherwise none.

**Test.** `test_fsync_through_a_new_descriptor_reports_the_undone_save_once`.

# The views ignored a later chmod

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A user with its working directory in `.sparsefs/revisions` still listed and read new files after the owner had
set the directory's mode to 0700.

**Cause.** A view copied the inode at its lookup, and was never refreshed.

**Fix.** A view's copy expires like other attributes, after 1 s, and a change on the same host updates it at once. The
history directory of a removed file gives `ESTALE`, because its last mode is unknown.

**Cost.** At most one read from etcd a second for each view in use.

**Test.** `test_view_follows_a_later_chmod`.

# The path ".." ignored a remote move

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A job worked in `running/job`, which another host moved to `failed/job`. For as long as the job ran, a save of
`../status` overwrote `running/status`.

**Cause.** The kernel resolves `..` from its own tree of names, and moves a directory there only when a lookup finds it
elsewhere. Nothing looked it up.

**Fix.** To leave a directory by `..`, the kernel checks its permissions, which sends a GETATTR once its attributes have
expired. If that shows a new parent, the mount reads the new path and has its helper look that up before the reply. If the
kernel's locks prevent this for 3 s, the reply is `ESTALE`, and the kernel repeats the call.

**Still open.** For up to 1 s after the move the kernel has the attributes, and sends nothing. `getcwd` never sends a
request, so it is outdated until a relative path is used. If the mount cannot reach the new path, as outside its
`mount.subdirectory`, it logs that and `..` stays.

Closing the 1 s was considered and not built. The kernel would have to cache no attributes of any directory, which doubles
the requests of each path, and every relative path and every path in a bind mount would need one more read from etcd.

**Cost.** Once for each moved directory that is in use, the mount reads the entries of each ancestor.

**Tests.** `test_parent_path_follows_a_remote_move`, `test_parent_path_follows_a_remote_move_beside_local_renames`, and the
expected failure `test_parent_path_follows_a_remote_move_at_once`.

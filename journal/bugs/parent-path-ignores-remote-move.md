# The path ".." ignored a remote move

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A job worked in `running/job`, which another host moved to `failed/job`. For as long as the job ran, a save of
`../status` overwrote `running/status`.

**Cause.** The kernel resolves `..` from its own tree of names, and moves a directory there only when a lookup finds it
elsewhere. Nothing looked it up.

**Fix.** To leave a directory by `..`, the kernel checks its permissions, which sends a GETATTR once its attributes have
expired. If that shows a new parent, the mount reads the new path and has its helper look that up before the reply.

The kernel moves no directory while a rename between directories runs. A caller whose path has `..` waits for that. Any
other goes on after at most 1 s, and leaves the move to a later call. That includes callers whose path the mount cannot
read.

**Mistakes.** A model that tested the first fix found two. Every caller got `ESTALE` after 3 s beside a slow rename. And
a move away and back went unnoticed, although a listing had moved the kernel's entry; the mount now counts moves.

**Still open.** For up to 1 s after the move the kernel has the attributes, and sends nothing. `getcwd` never sends a
request, so it is outdated until a relative path is used. If the mount cannot reach the new path, as outside its
`mount.subdirectory`, it logs that and `..` stays.

Closing the 1 s was considered and not built. The kernel would have to cache no attributes of any directory, which doubles
the requests of each path, and every relative path and every path in a bind mount would need one more read from etcd.

That is a limit. While the kernel has the attributes it sends no request, and the GETATTR that it sends without them is equal for `..` and for any other name. Promise 3 allows another host's
change 10 s to become visible. Remedy: absolute paths.

**Cost.** Once for each moved directory that is in use, the mount reads the entries of each ancestor.

**Tests.** `test_parent_path_follows_a_remote_move`, `test_parent_path_follows_a_move_back`,
`test_slow_rename_fails_no_call_in_a_moved_directory`, and the
expected failure `test_parent_path_follows_a_remote_move_at_once`.

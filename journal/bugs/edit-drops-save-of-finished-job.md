# An edit dropped the save of a finished job (fixed)

**Found by** a language model that tested release 0.5.0. `job && sparsefs edit` succeeded without the job's stores to a mapping, which became a draft.

**Cause.** Those stores are committed in the background, and such a commit gives way to any other. The edit read the head from etcd.

**Fix.** The start of an edit, and Python's `clone`, wait for the release and the commit of each local file that `/proc` shows no process to hold.
An edit also waits 10 s for a background commit that another host has announced, and then fails. The publication repeats both waits.

**Cost.** A scan of `/proc` if the target is open `O_RDWR` or dirty on this host, and one more listing of a directory. A host that crashes
during a background commit fails the edits of that file, unless they replace, until it is fenced or the file has another commit.

**Tests.** `test_edit_waits_for_the_background_commit_of_a_finished_job` and `test_background_commit_that_begins_during_an_edit_is_a_conflict`.

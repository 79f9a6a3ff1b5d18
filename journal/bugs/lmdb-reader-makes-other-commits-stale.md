# Reading an LMDB dataset made a job's other commits give `ESTALE`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A job had a dataset open for reading, and edited an unrelated checkpoint while another host published a
revision. Its `fsync` gave `ESTALE`.

**Cause.** Locks on a reader table stay within the host, so commits that may depend on them are conditional on their
base. That covered every file that the process or its descendants had opened.

**Fix.** It covers only files whose name ends in `mdb`, as that of the data file of every recognized table does.

**Mistake.** A model that tested the fix lost a commit with a `data.mdb` that was a symlink to another name. A file with
LMDB's magic number now counts too, which costs such a job one read of 4 bytes in each commit:
`test_lmdb_data_file_with_another_name_does_not_replace_a_concurrent_commit`.

**Test.** `test_lmdb_reader_does_not_make_its_other_commits_stale`.

# Reading an LMDB dataset made a job's other commits give `ESTALE`

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A job had a dataset open for reading, and edited an unrelated checkpoint while another host published a
revision. Its `fsync` gave `ESTALE`.

**Cause.** Locks on a reader table stay within the host, so commits that may depend on them are conditional on their
base. That covered every file that the process or its descendants had opened.

**Fix.** It covers only files whose name ends in `mdb`, as that of the data file of every recognized table does.

**Test.** `test_lmdb_reader_does_not_make_its_other_commits_stale`.

# With `visibility=open`, LMDB's writers on one host lost their mutex

**Found by** a model that tested a neighbouring fix. Release 0.3.0 had it too.

**Symptom.** One process had the database open, another host read it, and a second local process opened it. Both then held a write transaction. With writers on two hosts,
workers hung, and up to 16 confirmed transactions of a run were missing.

**Cause.** The other host's open commits `lock.mdb`. The next local lookup then superseded its kernel inode, and so the second process mapped another copy of the mutex.

**Fix,** in three steps, each measured with the finder's load of five writers on two hosts, about 300 transactions a run.

| Step | Lost transactions in each run |
|---|---|
| A reader table ignores `visibility=open` | 1, 3, 2, 1 |
| A lookup that raises the minimum revision no longer hides from the [check of the table](../../docs/locks.md#using-locks) that the revision is another host's | 1, 3, 1, 4, 0, 2, 0 |
| The data file ignores `visibility=open` too | 0, 0, 0, 0 |

`visibility=host` lost none in four runs. The way in which two revisions of the data file lose a transaction was not traced.

**Cost.** With `visibility=open`, a new open of a file named `*.mdb` or `*lmdb` shares the revision that its host has open, also with `lock=False` and after a rename
over it. Exempting the data file only while its reader table is open would be narrower, and was not built. A second model's load lost none of 1,161 transactions.

**Second fix.** That cost was a stale read which 0.3.0 did not have, and a single-file database with another name lost 57 of 98 transactions in one run. From format 5, [the policy
`locks=lmdb`](../lmdb-policy.md) makes the exception, for any name (`test_open_of_a_replaced_lmdb_file_without_a_lock_file_gets_the_head_with_visibility_open`,
`test_lmdb_processes_of_one_host_share_a_reader_table_of_any_name_with_visibility_open`).

**Tests.** `test_processes_of_one_host_share_one_revision_of_lmdb_files_with_visibility_open` and `test_lmdb_commit_fails_if_the_reader_table_predates_the_data`.

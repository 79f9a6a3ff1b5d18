# LMDB across hosts is a policy

**Problem.** Each host needs its own LMDB reader table, so one-byte locks on files with its names stayed within a host. That [granted any mutex of such a name twice](bugs/mutex-with-reader-table-name.md),
and [missed single-file databases](bugs/lmdb-writers-get-two-reader-tables.md) with other names.

**Decision.** `locks=lmdb` turns on the three rules that weaken a promise: locks that stay within a host, a table whose commits ignore `conflict`, and one revision for each host despite `visibility=open`.
The rules that only refuse a commit apply without it, now to every name that LMDB can give a table.

The hard part was the default. LMDB tries a write lock on byte 0 of its table, and if that fails, joins the table under a read lock. Its writers then exclude each other by a mutex in that mapping, with no lock call.

| Default | Result, by reading LMDB's protocol |
|---|---|
| Ordinary locks | Both hosts get the read lock, each has its own mutex, and transactions are lost |
| A downgrade keeps the exclusive key | Two waiting hosts still get their read locks together |
| Every read lock on that byte excludes other hosts | The second host hangs with no message. It then joins a table that it has not built, which has an old transaction ID if the first host crashed |
| Refuse the read lock that follows a write lock which met another host's | Chosen. `mdb_env_open` fails at once, the mount's log names the policy, and a single host needs no change |

That refusal still looks at the name (`lock.mdb` or `*-lock`), so that other programs can fall back from a write lock to a read lock. The name can no longer grant anything.
It also needs LMDB's calls: a nonblocking write lock, and then a blocking read lock. At first any pair counted, and a model that tested it got `EOPNOTSUPP` for a reader of `shards-lock` beside a waiting writer.
Another program that makes those two calls [still gets that error](bugs/mutex-with-reader-table-name.md).

**Measured** with the Python binding of LMDB. Two processes on each of two hosts opened a database, incremented a counter twice and closed it, for 15 s; a third host read the result. One run each, on a loaded machine.

| Database and policy | 0.4.0: confirmed, stored | Now |
|---|---|---|
| A directory, default | 168, 168 | 120, 120; opens beside the other host give `EOPNOTSUPP` |
| A single file `db`, `visibility=open` | 180, 154 | 112, 112; the same |
| A directory, `locks=lmdb` | | 132, 132; transactions beside the other host give `ESTALE` |
| A single file `db`, `locks=lmdb visibility=open` | | 126, 126; the same |

Three processes on one host got no error, without the policy.

**Mistakes,** both found by that load. A refused commit spared the mappings of the other processes only for names that end in `mdb`, so the users of `db` died of `SIGBUS`; the policy now counts too. And
with `visibility=open`, the kernel inode of a refused open counted as a table that had never been built, which failed the commits of the valid one.

**Upgrade.** An older mount cannot decode an inode with the new key, so the policy needs format 5, and the names decide until then. Between the rise and `policy set`, a second host's open fails.

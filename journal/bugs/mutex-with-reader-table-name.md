# A mutex with a name like LMDB's did not exclude other hosts

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Two hosts both got a one-byte `lockf` on `imdb-lock`.

**Cause.** Every name that ended in `mdb-lock` counted as a reader table of LMDB, whose one-byte locks stay within a
host.

**Fix.** Only `lock.mdb`, `*.mdb-lock` and `*lmdb-lock` count.

**Rejected** for those names, without being built. LMDB locks its table before it creates the data file, so a test of that file would make a database's creator block
all other hosts. A test for the magic number in the table would make a second host wait for the first one's lock, and then use a table that it has not built, with an outdated
transaction ID.

**Second fix.** From format 5, a lock stays within its host only under [the policy `locks=lmdb`](../lmdb-policy.md).

**Open, and new with that policy.** After a nonblocking write lock on the first byte of `lock.mdb` or `*-lock` has met another host's lock, a blocking read lock on it gives `EOPNOTSUPP`. Those are LMDB's calls.
The first request of a descriptor is spared (`test_read_lock_on_a_first_byte_is_granted_after_the_refused_write_lock_of_another_descriptor`).

**Test.** `test_mutex_with_the_name_of_a_reader_table_excludes_across_hosts`.

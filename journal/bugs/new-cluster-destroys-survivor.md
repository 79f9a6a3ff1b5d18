# `recover --new-cluster` destroyed the only surviving copy

**Found by.** A language model that read etcd's issue 22646.

**How it showed.** With the last three entries of the survivor's log zeroed, as after a power loss, etcd panicked at each
start, in 3 of 3 runs. The log had been rewritten by then.

**Cause.** etcd can store applied entries in its database before they are in its log. Before 3.5.36, `--force-new-cluster` cannot start from that.

**Fix.** A recovery first copies etcd's directory, and leaves the copy in `etcd.previous`. If the database's
`consistent_index` is past the log, `etcdutl snapshot restore` builds a new directory from it, which replaces the old one in one rename.

**Not chosen.** `snapshot restore` in every case. etcd commits its database only every 100 ms, so that would lose the
acknowledged entries that only the log has.

**Test.** `test_new_cluster_recovers_a_database_that_is_ahead_of_its_log_and_keeps_the_original`.

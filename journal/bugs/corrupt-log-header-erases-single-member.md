# One flipped bit made a single member delete its database

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** After a bit flipped in the first record of its only log file, the member deleted its intact database
and served an empty cluster.

**Cause.** A log with no readable entry counted as an empty disk, and an empty disk was deleted before a new cluster
started. A missing log had the same effect.

**Fix.** A directory is empty only if none of its files contains the prefix of the filesystem's keys, which needs no
intact structure. Otherwise it counts as a lost disk. Beside other members with data it moves to `etcd.previous`;
without them the supervisor exits and changes nothing.

**Not chosen, or left.** Requiring the log to parse to its end would miss a deleted log, and would stop a first start
that a power loss had torn.

**Test.** `test_single_member_with_an_unreadable_log_keeps_its_database` and
`test_member_with_an_unreadable_log_sets_its_data_aside_and_copies_the_others` in
`tests/integration/faults/test_etcd_recovery.py`.

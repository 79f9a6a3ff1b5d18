# An update that waits for the log blocks reads of its directory

**Open.** Found by a language model that tested release 0.5.0. Without the anchor's majority, one `mv` blocked that host's listings and first opens in its directory, for up to `mount.io_timeout`. Since
[every update waits](updates-return-before-the-log-has-them.md), a creation or removal does the same.

**Cause.** The kernel holds the directory's lock from the lookup of the name until the reply, and listings and uncached lookups need it. No request of the call comes before that lock.

**Options.** The mount can release the lock only by replying. A success would be the unconfirmed update that was just removed. An early error would fail the saves of every host in an outage that they now outlast.
Neither was built.

**Test.** `test_directory_can_be_listed_while_a_rename_in_it_waits_for_the_log`, an expected failure.

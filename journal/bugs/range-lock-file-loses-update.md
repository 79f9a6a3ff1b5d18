# An update under a range of a lock file was lost

**Found by.** The documents of release 0.3.0 admitted it. A model that had not written the code reproduced it.

**Symptom.** Two hosts locked different bytes of a lock file, and other processes on each updated the matching records
of one data file. Every call succeeded, and the head had one of the updates. Release 0.2.0 had kept both.

**Cause.** Release 0.3.0 made ranges exact between hosts. A commit replaces the whole file, so it refused the second
commit instead, but only for the holder and its descendants, and not after a truncation to 0.

**Fix.** A write lock on any range excludes other hosts from the whole file again, as in 0.2.0. Ranges stay exact within
a host, and LMDB's reader table stays local. `mount.exact_lock_ranges` keeps the behaviour of 0.3.0 for programs that
need it.

**Rejected.** These were worked through, and not built.

| Narrower fix | Why it is not safe |
|---|---|
| Refuse every stale commit of a host while two hosts hold write ranges | An editor that rewrites the data file, or renames a new one over it, still loses the other update. Unrelated jobs get `ESTALE` |
| Exclude only between write ranges | A host that has read the data under a read range, and upgrades it, has missed the other host's update |
| Exclude only on empty files | A lock file may hold a process ID, and the ranges of a data file may guard its index |

**Cost.** Processes on two hosts cannot hold locks on one file at once unless both are read locks. A program in which
each rank keeps its own byte locked needs the setting. [The design of the locks](../file-locks.md#byte-ranges) has the
rates of both rules.

Loops of open, transaction and close on two mounts did not get slower. These are the successes in 5 s, in three alternating
runs on a loaded machine.

| Processes | 0.3.0 | Whole files |
|---|---|---|
| 4 updaters of different records | 244 to 263 | 358 to 392 |
| 1 SQLite writer, beside a reader on the other host | 35 to 39 | 48 to 51 |

**Mistake.** The first version covered SQLite's lock bytes too, and the figures above are from it. A model that tested
the fix found that SQLite then took another host's reader for a living writer, skipped a killed one's journal, and read
half of a transaction; and that a transaction could not begin to write beside a reader. Those bytes stay exact, and a
query of the reserved byte ignores read locks: `test_sqlite_does_not_take_a_reader_of_another_host_for_a_writer`,
`test_sqlite_writer_begins_beside_a_reader_of_another_host`.

**Test.** `test_write_range_excludes_other_hosts_from_the_whole_file`.

**The setting is removed** in 0.5.0. It kept the loss for whoever turned it on, and `sparsefs merge` now serves ranks that edit parts of one file. With it went the writer key,
for which first write ranges waited: SQLite never used that, because it holds a read lock before each write lock. A config that turns the setting on is refused, since ranks that each keep a
byte locked would otherwise hang without a message.

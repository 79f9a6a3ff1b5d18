# A corrupt directory entry hid a committed file

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** One bit of an inode number was flipped in the database of one member. A read of the file gave
`ENOENT`, and `status` succeeded.

**Cause.** Directory entries had no checksum, because a pin compares them by value. The members compare their
databases only every 10 minutes.

**Fix.** From format version 4 an entry has a checksum, so a client asks the next member. A pin compares the value with a
range that holds both stored forms; comparing revisions would have needed each name's revision in the mount. An older
entry that names no inode gives `EIO` in a lookup or listing.

**Cost.** 20 bytes an entry. A pin needs two conditions for a name, so it checks 60 hard links of a file instead of 120.

**Left.** A checksum cannot show that a key is missing. If a member restarts on a database with a corrupt key, it answers
without that entry until the comparison that follows each start has ended. A single member has no comparison.

**Fixes that were considered, and not built.** Each covers only a part:

| Fix | Why not |
|---|---|
| Start on a private port until the comparison has ended | It loads the database twice at each start. After a full stop, the second start ends the quorum that the comparison needs. A single member gains nothing |
| Check every record's checksum, which covers its key, before the start | It needs a parser of etcd's database file, and misses a key that is gone. The original key is unknown, so a single member could only refuse the whole filesystem |
| Ask a second member before each `ENOENT` | It doubles the reads of every creation and failed search |

**Test.** `test_corrupt_directory_entry_hides_no_file` in `tests/integration/faults/test_etcd_divergence.py`.
`test_corrupt_key_hides_no_file_after_a_restart` there is expected to fail.

# A corrupt directory entry hides a committed file (open)

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** One bit of an inode number was flipped in the database of one member. A read of the file gave
`ENOENT`, and `status` succeeded.

**Cause.** Directory entries have no checksum, because transactions compare them by value. The members compare their
databases only every 10 minutes.

**Fix.** None yet, and none was attempted. Entries need a checksum, and transactions must then compare their revisions.

**Test.** `test_corrupt_directory_entry_hides_no_file` in `tests/integration/faults/test_etcd_divergence.py` is expected
to fail.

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

**A corrupt key.** etcd builds its index from the stored keys when it starts, so a member then answered without that entry until its comparison
had ended, and a single member for ever. The checksum covers the key, so the supervisor now checks every current record in etcd's file before each
start. Beside a majority with equal data, a member with a mismatch copies the leader's data first. A first version did not compare the others, so it could
copy a second corrupt member, and the two outvoted the intact one; a model that tested the fix found that. A single member does not start, since the original key is unknown;
`recover --trust-disk` overrides that. It costs one more read of the database at each start, and one corrupt value also stops a single member.

**Left.** The check finds nothing in a record without a checksum, such as an entry from before format 4 or a deletion, nor a record that has gone
with its page. After a full stop, a member with a mismatch may be needed for the first quorum, and answers until its comparison. Counting it as a
lost disk would let two flipped bits lose commits.

**Fixes that were considered, and not built.** Each covers only a part:

| Fix | Why not |
|---|---|
| Start on a private port until the comparison has ended | It loads the database twice at each start. After a full stop, the second start ends the quorum that the comparison needs. A single member gains nothing |
| Ask a second member before each `ENOENT` | It doubles the reads of every creation and failed search |

**Test.** `test_corrupt_directory_entry_hides_no_file`, `test_single_member_with_a_corrupt_key_starts_only_on_request` and
`test_member_with_a_corrupt_key_copies_the_others_before_it_serves` in `tests/integration/faults/test_etcd_divergence.py`.
`test_corrupt_key_without_a_checksum_hides_no_file_after_a_restart` there is expected to fail.

**From format version 5,** maintenance adds the missing checksums, and each collection compares etcd with the [metadata log](../metadata-log.md).
After a mismatch nothing is deleted, `status` fails and names a key, and `metadata restore --from-store --overwrite` brings the key back. A lost
page still gives `ENOENT` until that comparison, and the expected failure above remains for a cluster whose maintenance has not run yet.
The tests are `test_collection_deletes_nothing_after_etcd_has_lost_keys` and `test_maintenance_adds_missing_checksums` in
`tests/integration/faults/test_metadata_log.py`.

# A restore with a wrong prefix erased every backup

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The empty listing of a mistyped prefix became the cluster's list of backups, and maintenance deleted the
real ones.

**Cause.** The restore opened the bucket without comparing its marker.

**Fix.** It reads the marker. A restore into an empty etcd on S3 also always leaves an import pending, which maintenance
does with its own prefix.

**Failed attempts.** The marker alone was not enough. A second tester restored with the prefix from before a move, which
has the same one.

**Cost.** One more listing.

**Test.** `test_restore_with_a_wrong_prefix_keeps_the_backups` and
`test_restore_from_an_outdated_copy_of_the_prefix_keeps_the_backups` in
`tests/integration/maintenance/test_restore_safety.py`.

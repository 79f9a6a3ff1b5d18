# Attribute changes to a replaced file were lost

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A reader held `model` open, which another host replaced. A job then saved `model`, and set a checksum attribute and
the mode. The bytes reached the replacement, and the attributes reached nothing.

**Cause.** Any open file whose inode was gone took the change in memory, like one that this host had unlinked.

**Fix.** A change by name, or on a file that is open for writing, also goes to the replacement, under
[the rule for commits](commit-overwrites-file-of-another-user.md) and the check of its stored owner. By name, or after an open
that followed the replacement, its own permissions suffice. A refused change by name gives `ESTALE`. A change through a descriptor stays in
memory if no commit could reach the replacement, as for an unlinked file on a local disk.

**Rejected.** `ESTALE` for every such change. `filelock` calls `fchmod` on a lock file that its previous holder may have
removed, and `touch` would fail for as long as any reader lives.

**Cost.** One more lookup and update in this case.

**Tests.** `test_attribute_change_goes_to_the_replacement_of_an_open_file`,
`test_attribute_change_does_not_reach_the_replacement_of_another_user`,
`test_attribute_change_through_a_reader_stays_with_the_replaced_file`.

# A POSIX lock beside an OFD lock loses its owner

**Found by** a language model that reviewed the fix of [mapped-flock-is-granted-twice](mapped-flock-is-granted-twice.md). Release 0.5.0 does not have it.

**Symptom.** A process holds an OFD lock, closes a duplicate of that descriptor, and takes a POSIX lock through it. Its POSIX request through a second description then gives
`EAGAIN`. Its unlock succeeds and releases nothing, so other hosts are excluded until the first description is closed.

**Cause.** `retire_reused_owner` applied `ClosedHandle::has_description_lock` to every record lock of the handle.

**Fix.** `LockedFile::description_owners` records the one owner whose lock has outlived a close by its own process. It has no cost.

**Test.** `test_posix_lock_keeps_its_owner_beside_an_ofd_lock`.

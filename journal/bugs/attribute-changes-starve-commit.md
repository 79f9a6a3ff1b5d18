# Another host's attribute changes failed the `fsync` of a user other than the owner

**Found by.** A model that tested [a fix for set-ID bits](set-user-id-bit-survives-change-by-another-user.md). Release 0.3.0 does not have this fault.

**Symptom.** One host called `utime`, `chmod` or `setxattr` in a loop. With 5 ms added to the writer's etcd requests, its `fsync` gave `EIO` after `mount.io_timeout`.

**Cause.** Each attempt of the commit was conditional on the revision of the attributes, which it had read one round trip earlier.

**Fix.** That fix is undone.

**Cost.** A set-ID bit that is set during the commit is cleared only after it.

**Test.** `test_attribute_changes_of_another_host_do_not_repeat_a_commit`.

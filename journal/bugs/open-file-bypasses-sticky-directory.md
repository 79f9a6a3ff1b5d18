# An open file bypassed a sticky directory

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A user held its own file open, and removed it on another host, where a second user then created the name. On
the first host, `unlink` and both directions of `rename` succeeded on the second user's file.

**Cause.** The name still resolves to the open file, so the kernel's check saw the caller's own inode. The update then
changed the entry by name.

**Fix.** Unlink, rmdir and rename repeat the check on the inodes that their transaction has read, and give `EACCES`. A
caller with `CAP_FOWNER` passes as described for [`chmod`](former-owner-changes-mode-after-remote-chown.md).

**Cost.** For callers other than root, the transaction also reads and compares the directory's attributes, in the same
round trip.

**Test.** `test_open_file_does_not_bypass_a_sticky_directory`.

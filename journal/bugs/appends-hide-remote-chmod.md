# Appends hid another host's `chmod`

**Found by** a model that tested the page cache fixes without having written them. Release 0.3.0 had it too.

**Symptom.** One host appended to a log in a loop, and another ran `chmod 600`. Seconds later a third user still opened and read it on the
first host, in 3 to 8 of 8 attempts.

**Cause.** The kernel ignores attributes that a write has overtaken, and checks permissions against its old mode. The
[fix of the size](stat-during-growth-loses-mapped-stores.md) made that more frequent.

**Fix.** If a file's mode or owner differs from what its writers on this host saw, an open or a `truncate` repeats the check in the mount.
Checking every open would refuse callers whose groups or capabilities the mount cannot see. An extension also no longer includes its
wait for staging space.

**Second fix.** That left `access(2)`, for which the kernel sends only a GETATTR. A first version refused that request if `/proc` showed such a call and the present
mode forbade it. A test of the opposite change then showed that an open still gave `EACCES` after `chmod 644`. So the GETATTR of an `access` or an open now has
the helper send a SETATTR, whose reply the kernel always applies. If that takes over 1 s, as behind a write that waits for staging space, the refusal remains.

**Cost.** After another host's `chmod` or `chown` of a file with a local writer, such a call by a user other than root waits up to 1 s for a running write or `fsync`.

**What stays.** A mount that cannot see the call cannot tell it from a `write` or a `chmod`, whose GETATTR holds the lock that the helper needs, or from a
`stat`, which it must not refuse. There `access` can be wrong, and an open can be refused. From reading, so can a permitted call if the helper fails, and a mode that
is widened and then restored while one writer stays open can go unnoticed.

That is a limit of the kernel: `access` is decided in the kernel, from a reply that it ignores if a write has overtaken it, and the GETATTR does not name its system call. An open that the present mode
refuses is still refused by the mount. Remedy: mount as root.

**Tests.** `test_appends_do_not_hide_the_chmod_of_another_host`, `test_appends_do_not_hide_a_permission_that_another_host_grants`, and
`test_access_that_the_mount_cannot_see_follows_a_remote_chmod_beside_appends`, an expected failure, as is
`test_open_that_the_mount_cannot_see_gets_a_permission_that_another_host_grants_beside_appends`.

# Appends hid another host's `chmod`

**Found by** a model that tested the page cache fixes without having written them. Release 0.3.0 had it too.

**Symptom.** One host appended to a log in a loop, and another ran `chmod 600`. Seconds later a third user still opened and read it on the
first host, in 3 to 8 of 8 attempts.

**Cause.** The kernel ignores attributes that a write has overtaken, and checks permissions against its old mode. The
[fix of the size](stat-during-growth-loses-mapped-stores.md) made that more frequent.

**Fix.** If a file's mode or owner differs from what its writers on this host saw, an open or a `truncate` repeats the check in the mount.
Checking every open would refuse callers whose groups or capabilities the mount cannot see. An extension also no longer includes its
wait for staging space.

**What stays.** `access(2)`, for which the kernel sends no request: that case of the test is an expected failure. From reading, also a mode that is
widened and then restored while one writer stays open.

**Options for `access`, from reading; none was built.** The mount sees only a lookup and a request for attributes, as for `stat`, so
refusing those would fail a permitted `stat`. Without `default_permissions` the kernel would ask the mount, which would then decide every
check without the groups and capabilities of callers that it cannot see. The kernel always applies the reply to a `SETATTR`, but the helper's
call would wait for the inode's lock, which an append holds while it waits for staging space: a lookup would wait with it, and
otherwise the first `access` stays wrong. The wrong answer gives no access to data, because the `open` is refused.

**Test.** `test_appends_do_not_hide_the_chmod_of_another_host`.

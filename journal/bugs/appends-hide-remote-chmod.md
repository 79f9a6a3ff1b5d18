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

**Test.** `test_appends_do_not_hide_the_chmod_of_another_host`.

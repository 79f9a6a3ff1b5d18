# A follower read a false end of file after a crash

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** After a crash or a cold restart of its mount, a descriptor gave end of file for ever, although the log had grown.

**Cause.** The attributes of a backing inode never expired, so a read at the end sent no request.

**Fix.** They last for 1 s, as on the outer mount. The read then gives `ENOTCONN`.

**Cost.** One GETATTR a second for a file that is read at its end.

**Test.** `test_follower_gets_an_error_after_its_mount_has_ended`.

# A shell's lock file gives `ESTALE` with `commit=fsync`

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Of 80 concurrent runs of `(flock 9; ...) 9>lock`, 2 to 5 fail in the open. A retry works.

**Cause.** Not traced. By reading, each unsynced truncation is discarded, which retires the file's cache generation, and
an open that meets that twice fails.

**Fix.** **Open; no fix was built.**

**Test.** `test_concurrent_shell_locks_get_no_error_with_commit_fsync`, expected to fail.

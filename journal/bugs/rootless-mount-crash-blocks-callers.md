# Before Linux 6.9, the crash of a mount in a user namespace blocks its callers

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The process and its callers stay until root aborts the connection.

**Cause.** A thread that invalidates pages keeps the device open. The helper cannot resend requests there, and cannot
open the abort file.

**Fix.** **Open; no fix was built.**

**Test.** `test_crash_of_a_mount_in_a_user_namespace_releases_its_callers` in
`tests/integration/faults/test_mount_life_cycle.py`, an expected failure.

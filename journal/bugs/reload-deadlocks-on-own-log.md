# A reload that logged to the mount deadlocked it

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With standard error on the mount, every call hung, beyond SIGKILL.

**Cause.** The new process logged after the old one had exited, and before it served.

**Fix.** A starting mount refuses any descriptor on the mount that it would serve, before it contacts the old process.

**Cost.** Such a command now fails.

**Test.** `test_process_that_would_log_to_its_own_mount_is_refused` in `tests/integration/faults/test_reload.py`.

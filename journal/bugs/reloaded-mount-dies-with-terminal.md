# A reloaded mount died with its caller's terminal

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Under `ssh -t`, `mount --reload` exited with 0, and the hangup ended the new process.

**Cause.** It was started in the caller's session.

**Fix.** It starts as a daemon does: in its own session, with no input and no other descriptor than standard error.

**Cost.** Ctrl-C no longer cancels a handover that has begun. Its log is lost with the terminal, unless
`--background-log` is given.

**Test.** `test_reloaded_mount_outlives_the_terminal` in `tests/integration/faults/test_reload.py`.

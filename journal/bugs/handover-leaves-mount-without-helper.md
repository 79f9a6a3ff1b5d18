# A crash just after a handover breaks bind mounts

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** They give `ENOTCONN` after the restart.

**Cause.** The old helper is killed before the commit, and the new one starts some tens of milliseconds after it.

**Fix.** The helper starts before the handover, and has the connection before the new process sends "loaded". It gets the device number in
a message, because a `stat` would block on the frozen mount. It also holds the handover's socket, in which the new process leaves "committed"
unread. If that process dies, the helper shuts the socket down, after which the old process cannot commit. It keeps the connection if the
message is there, and otherwise exits and changes nothing. The messages between the two daemons are unchanged.

**Limit.** No helper keeps the connection if the old process dies between two system calls, the kill of its helper and the send of
"committed". In the other order, two processes could answer requests. Jobs then get errors.

**Test.** `test_bind_mount_survives_a_crash_just_after_a_handover` in `tests/integration/faults/test_mount_life_cycle.py`.

# A closed mapping hid later commits from an ordinary user

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** On a mount of root, a job of another user loaded a safetensors file, which another host then saved again.
The next load gave the old weights, with no error. As root it gave the new ones.

**Cause.** A mapping whose descriptor is closed holds no revision, if `/proc` shows that. For an opener other than the
mount's user, any process that could not be inspected made that uncertain. Init was one, because it had a capability
that the mount lacked.

**Fix.** As for the mount's own user, such a process counts only if it started late enough to inherit the descriptor.

**Test.** `test_closed_mapping_of_another_user_hides_no_commit`. It shows the fault only on a machine that has such a
process.

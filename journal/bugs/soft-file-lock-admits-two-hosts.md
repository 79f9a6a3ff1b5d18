# `filelock.SoftFileLock` admits holders on two hosts

**Found by** a model that tested clients. Release 0.3.0 has it too. **Open.**

**Symptom.** A job held the lock for over 2 s while another host waited. The waiter broke the lock, and one update was lost, in 3 of 3 runs.

**Cause.** The holder creates a marker with `O_EXCL`, writes its process ID and keeps the descriptor open without `fsync`. Other hosts see the name at once, and the bytes
only after a flush. filelock 4.2.0 removes a marker that stays empty for 2 s. `commit=always` failed too; its interval is 3 s.

**Why it stays.** No fix was built. The bytes would have to be committed without a flush. The mount cannot tell such a marker from the first write to a temporary checkpoint, which
is also created with `O_EXCL`, and a stall of etcd for 2 s would still break the lock. `FileLock` and `StrictSoftFileLock` work across hosts.

**Test.** `test_other_host_reads_the_owner_of_an_open_marker`, an expected failure.

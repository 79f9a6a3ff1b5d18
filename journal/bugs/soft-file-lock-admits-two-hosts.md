# `filelock.SoftFileLock` admits holders on two hosts

**Found by** a model that tested clients. Release 0.3.0 has it too.

**Symptom.** A job held the lock for over 2 s while another host waited. The waiter broke the lock, and one update was lost, in 3 of 3 runs.

**Cause.** The holder creates a marker with `O_EXCL`, writes its process ID and keeps the descriptor open without `fsync`. Other hosts see the name at once, and the bytes
only after a flush. filelock 4.2.0 removes a marker that stays empty for 2 s. `commit=always` failed too; its interval is 3 s.

**Limit.** No fix was built, since none can make this lock safe. It needs the marker's bytes on another host within 2 s. Bytes travel through the store, and promise 5 lets a store
outage delay them without bound, while etcd shows the name. And to publish them sooner in a healthy cluster, the mount would have to tell apart two programs with equal requests: `open` with
`O_CREAT | O_EXCL`, one short `write`, and then nothing for 3 s.

| Program | Needs |
|---|---|
| The holder, which has written its process ID | Other hosts read those bytes |
| `open(path, "xb", buffering=0)`, which has written a header and computes the rest, while another host waits until the file is not empty | Other hosts read nothing before the close |

`FileLock` and `StrictSoftFileLock` work across hosts.

**Test.** `test_other_host_reads_the_owner_of_an_open_marker`, an expected failure.

**Check of the proof.** A language model that had not written it rejected it, so this stays an open fault: it holds for the default policy, but `commit=always` may publish early. Untried: a first periodic commit within 1 s.

**Fix for `commit=always`.** A file that was created with `O_EXCL`, has at most one page and no committed byte, is committed within 0.5 s. Larger saves get no further revision
(`test_other_host_reads_the_owner_of_an_open_marker_with_commit_always`). What remains is the limit above: the default policy, and a commit that takes over 1.5 s.
A third model accepted that proof.

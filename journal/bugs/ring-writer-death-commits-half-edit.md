# A killed io_uring writer commits half an edit

A known limit of 0.3.0, reproduced by a model that had not written the release.

**Symptom.** A job whose file only a ring held was killed and reaped, and its half edit became the head. That needs a
handover before the kill, or `O_DIRECT`, which the documents did not name.

**Cause.** The ring sends no FLUSH, so the mount must watch the process. It picks such writers by thread names and
flags, and a handover drops the watches.

**Fix.** Each file watches every process that has written to it, with a pidfd, until that process closes it. One that has ended
without a FLUSH was killed, unless its status shows an exit. After a handover the new mount watches the same processes. The guess from
names and flags is gone, and so is the limit of 1,024 watches.

**Cost.** A pidfd for each writing process. A ring's writer that could not be watched, because it ended during a handover or the mount had
no descriptor, counts as killed.

**Failed attempts.** A model that tested the fix found two regressions. One pidfd for each file and writer exhausted the mount's
descriptors. And an unknown status counted as a death, so on Linux 6.12 six of six normal exits left a draft.

**Before Linux 6.15** a pidfd has no status. There each watch also has a socket of the kernel's process connector, with a filter for that process. The
kernel sends the event after the process has become a zombie, so the mount waits up to a second for it.

**The limit.** The connector serves only the host's network, PID and user namespaces, and before Linux 6.6 needs CAP_NET_ADMIN. Without it, the death of a
reaped writer still commits before Linux 6.15. The first test is an expected failure there. Its case `reaped` showed the fault in a guest with
Linux 6.12, under `unshare --net`.

No rule can work there. A job registers a file with a ring, closes its descriptor and writes 1 MiB through the ring. In the first program that is its whole edit, and it exits with 0. In the
second it is the first part, and it is killed. Its parent reaps it at once. The mount then gets one RELEASE, which names no process, and the kernel has kept no status. Taking the unknown status for
a death is the failed attempt above. Keep a descriptor open, mount as root in the host's namespaces, or run the job under `sparsefs edit`, which is that parent.

**Tests.** `test_death_of_a_writer_whose_file_only_a_ring_holds_commits_no_checkpoint_edit`,
`test_exit_of_a_writer_whose_file_only_a_ring_holds_commits` and `test_files_of_one_writer_share_one_pidfd`.

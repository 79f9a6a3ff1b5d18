# A mount hides what a job saved before it

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The synced file stays on the node's disk, below the mountpoint.

**Cause.** Nothing protects or checks the underlying directory.

**Fix.** A new mount refuses a mountpoint with any entry but `lost+found`, and lists it again through a descriptor just after
mounting. An empty directory counts: a pod with `DirectoryOrCreate` has it as its volume, and saves there later. A handover and the
resumption after a crash check nothing, since they hide nothing new.

A job whose working directory or volume is the bare mountpoint can create its first file after that check. So the systemd unit and the
container pass `--immutable-mountpoint`, which sets the directory's immutable flag. The flag stays, and protects the next boot too.

**Cost.** A mountpoint with leftover entries must be emptied before the next cold start, and one with the flag needs `chattr -i` before
its removal.

**Still open** for such a job beside a mount that is started without the option, or without root. As a default, the flag would break
`umount DIR && rmdir DIR`, also if the exiting process cleared it, and `fusermount3` refuses such a directory. Recreating the directory before
each mount would fail the job's writes too, but detaches what other namespaces have mounted on it.

**Tests.** `test_mount_does_not_hide_what_a_job_saved_before_it` in `tests/integration/faults/test_mount_life_cycle.py`, and
`test_job_in_the_covered_directory_does_not_save_to_the_local_disk`, an expected failure without the flag.

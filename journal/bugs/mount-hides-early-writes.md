# A mount hides what a job saved before it

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** The synced file stays on the node's disk, below the mountpoint.

**Cause.** Nothing protects or checks the underlying directory.

**Fix.** A new mount refuses a mountpoint with any entry but `lost+found`, and lists it again through a descriptor just after
mounting. An empty directory counts: a pod with `DirectoryOrCreate` has it as its volume, and saves there later. A handover and the
resumption after a crash check nothing, since they hide nothing new.

**Cost.** A mountpoint with leftover entries must be emptied before the next cold start.

**Still open.** A job whose working directory or volume is the bare mountpoint, and which creates its first file after the mount has
started, writes to the covered directory. Only `chattr +i` on that directory prevents this, so the manual's set-up includes it. The mount
does not set the flag, because it would outlast a crash and keep the directory from being removed, and `fusermount3` refuses such a directory.

**Tests.** `test_mount_does_not_hide_what_a_job_saved_before_it` in `tests/integration/faults/test_mount_life_cycle.py`, and
`test_job_in_the_covered_directory_does_not_save_to_the_local_disk`, an expected failure without the flag.

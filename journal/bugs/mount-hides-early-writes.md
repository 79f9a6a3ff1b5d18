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

**Limit.** A language model that did not write this checked it. The kernel crosses into a mount only when a path enters its mountpoint, so a call that
starts in the covered directory sends the mount no request. Only a change of that directory can stop it. These are the three that exist, tried on Linux 7.3:

| Change after mounting | A job of root | Another user's job | Side effect |
|---|---|---|---|
| Remove the write bits | Saves | `EACCES` | `fusermount3` needs that permission for the next mount, also after a kill |
| `rmdir` | Saves | Saves | It fails with `EBUSY` |
| The immutable flag | `EPERM` | `EPERM` | `rmdir` after `umount` gives `EPERM` |

So no default stops such a job without failing one that works today. The remedy is `--immutable-mountpoint`.

**Tests.** `test_mount_does_not_hide_what_a_job_saved_before_it` in `tests/integration/faults/test_mount_life_cycle.py`, and
`test_job_in_the_covered_directory_does_not_save_to_the_local_disk`, an expected failure without the flag.

# A reload with another data directory stacked a second mount

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** Running and new jobs were on two mounts, and dropped each other's synced writes.

**Cause.** The absent socket in the new directory was taken for an absent mount.

**Fix.** A process that takes nothing over refuses a mountpoint that has a running sparsefs mount.

**Cost.** None for other starts.

**Test.** `test_reload_with_another_data_directory_stacks_no_mount` in `tests/integration/faults/test_reload.py`.

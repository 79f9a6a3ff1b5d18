# A stopping mount created a file and refused its open

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After SIGTERM, `open` with `O_CREAT | O_EXCL` gave `EROFS`, and every host found an empty file of that
name.

**Cause.** The stop was checked when the handle was added, after the creation.

**Fix.** The check comes first, as for the other calls of [the stopping mount](stopping-mount-confirms-lost-stores.md).
An open that has passed it succeeds, and its writes give `EIO`.

**Test.** `test_stopping_mount_creates_no_file`.

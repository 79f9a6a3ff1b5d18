# A killed `O_DSYNC` writer and an `msync` blocked each other for ever

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** The killed process never exited, and the `msync`, all writes to the file and handovers blocked.

**Cause.** The `msync` holds the backing inode's lock and waits for any request under the outer one. The writer holds the outer lock and waits for the backing one. The kernel
drops the [GETXATTR that should come in between](../stacked-mounts.md#the-three-hazards) if its caller has a fatal signal.

**Fix.** The barrier has a timeout of 1 s, which doubles. If no direct write has run meanwhile, the file has an `O_DSYNC` writer and `PartialWriteTable` shows no unfinished call, the
`msync` takes its cut. If the mount cannot know that, as after a long write by a process that `/proc` hides, the `msync` gives `EIO` once the writes have paused for `mount.io_timeout`.

**Cost.** Such an `msync` takes 1 to 3 s longer.

**Tests.** `test_msync_passes_a_synchronous_writer_that_was_killed_before_its_first_request`, `OnlyAPauseAfterTrackedWritesReplacesTheBarrier`.

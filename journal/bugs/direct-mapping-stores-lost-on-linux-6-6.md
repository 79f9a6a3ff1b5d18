# Linux 6.6 to 6.8.2 lost the stores to a shared mapping

**Found by** a model that read the kernel's patches. The manual admitted it, and another model reproduced it.

**Symptom.** A job stored to a shared mapping of an `O_RDWR` descriptor. `msync` gave `EIO`. Without `msync`, `munmap` and `close`
succeeded, and another host read the old bytes.

**Cause.** With `FUSE_DIRECT_IO_ALLOW_MMAP`, `fuse_file_mmap` did not link the handle to the inode, so writeback had no handle and sent
no request. Linux commit 9511176bbaee corrects that, and is in 6.6.24, 6.7.12 and 6.8.3.

**Fix.** On the earlier releases of those series the mount does not negotiate the flag, so `mmap` gives `ENODEV`, as on Linux 6.1. On Ubuntu,
whose release is always 6.8.0, it reads the stable version from `/proc/version_signature`. A handover keeps what was negotiated, and logs a warning.

**Not chosen.** A test of a mapping at the start. The flag is fixed before the first request, so it needs a second mount, and on an affected
kernel it triggers a `WARN_ON`, which stops a host with `panic_on_warn`.

**Cost.** Another distribution that backports the fix and keeps an affected release number needs `mount.force_shared_mappings`. One that
backported the flag to an older series without the fix is not detected.

**Reproduction.** Debian 12 has no such kernel. The flag and the defective `fuse_file_mmap` were added to the `fuse` module of its 6.1.197, in a guest
whose `/proc` showed release 6.8.2. That gave both symptoms, and `ENODEV` with the fix. A mapping of an `O_DSYNC` descriptor worked in both runs.

**Tests.** `tests/integration/faults/test_kernel_defects.py`, which replaces the release in `/proc`, and `kernel_defects_test.cc`.

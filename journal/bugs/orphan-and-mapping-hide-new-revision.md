# A useless descriptor and a private mapping held a host at an old revision

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** One process had a revoked or `O_PATH` descriptor, and another a private mapping with no descriptor. Every open on that host returned the old revision.

**Cause.** `CloseDetector` took any descriptor with the file's inode number for one of the mapping's handle.

**Fix.** A descriptor counts only if it has no `O_PATH`, and has the access mode of a usable handle. With passthrough, a handle whose outer RELEASE has come has no descriptor.

**What stays.** Without passthrough, or for a handle that was closed before a handover, a revoked descriptor still counts if the mapping's handle has the same access mode.
Before Linux 5.14, `/proc` does not give the inode number beside the mode, and any descriptor of that process with the mode counts.

**Cost.** A scan reads `fdinfo` in each process that has the file open.

**Test.** `test_unusable_descriptor_and_private_mapping_hide_no_revision`.

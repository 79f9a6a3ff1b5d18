# A forced unmount committed part of a live mapping

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A job edited a synced checkpoint through `numpy.memmap`. After `umount --force`, the head had the pages
that happened to be written back, and not the others.

**Cause.** An unmount drops pending RELEASE requests, so the mount committed the stores of every handle whose
descriptors were closed. Python's `mmap` keeps a duplicate, and the close of the original looks like the last one.

**Fix.** That exception is gone. The end of the connection treats each file as if its writer had been killed.

**Rejected.** `FUSE_ABORT_ERROR` tells an abort from an unmount, but a change of the INIT flags would refuse every
handover from 0.3.0.

**Cost.** A checkpoint edit through a mapping with no `msync` and no later `close` becomes a draft if an ordinary
unmount overtakes its RELEASE.

**Test.** `test_forced_unmount_leaves_the_stores_of_a_live_mapping_as_a_draft`.

# A close during a discard crashed the mount

**Found by** the history checker, in a run of 480 s that a model started. Release 0.3.0 lacks this code.

**Symptom.** With `commit=fsync`, one of four writers of a file was killed while the others closed it. The mount ended with `SIGSEGV` within milliseconds of the discard.

**Cause.** The kernel's log shows the lock of a mutex at offset 0x50 of a null object, which is where `OpenFile` has its mutex. Another model then reproduced it 16 times with a backtrace, and never in 7,188 kills with the fix.
A close holds no reference to the open file while it announces its unsynced writes, and the discard had revoked every handle and closed that file.

**Fix.** The announcement ends if the file is closed. The close then gives `EIO`, as any of a revoked handle does. The lookup of a name with lock requests has the same check now, without a test.

**Cost.** None.

**Test.** `CloseSurvivesADiscardThatPrecedesItsAnnouncement` in `vfs_test`, which crashes without the fix.

# `status` succeeds despite bit rot that nothing has read (open)

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** One bit of a 4+2 chunk was flipped, `status` succeeded, the disks of two other nodes were replaced,
and the file gave `EIO`.

**Cause.** `status` compares indexes and reads no data. The scrub takes a week, and began at a random group after each
restart.

**Fix.** In part. The manual's procedures and the output of `status` now ask for `fsck`, which reads every fragment,
before a working disk is erased. The scrub stores its position each minute and when it stops, so restarts no longer
leave data unread. `status` itself still misses unread damage.

**Not chosen, or left.** Reading all data in `status` was not built: monitoring and each step of a rolling restart call
it, and would then read the whole store.

**Test.** `test_status_finds_bit_rot` in `tests/integration/faults/test_store_disks.py` is expected to fail. The test
beside it and `FragmentDiskTest.ScrubContinuesWhereItStopped` cover what was fixed.

# `status` succeeds despite bit rot that nothing has read (a limit)

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** One bit of a 4+2 chunk was flipped, `status` succeeded, the disks of two other nodes were replaced,
and the file gave `EIO`.

**Cause.** `status` compares indexes. The scrub takes a week, and began at a random group after each restart.

**Fix.** In part. Each procedure that gives up a working disk, and the output of `status`, now ask for `fsck`, which reads every
fragment. The scrub stores its placement group each minute and when it stops, in preallocated space. A first version stored
only every 64th group, which is ten minutes of a week's scrub, and stored nothing on a full disk.

**Not chosen.** Reading all data in `status`: monitoring and each step of a rolling restart call it, and would then read the
whole store. Reading a sample would find the damage only in a test. So `status` still succeeds beside unread damage, and
promises only that nodes may be stopped with their disks kept.

**No cheaper check exists.** A flipped bit changes nothing but its own sector, so a check that skips one sector answers the same with and without it.
A `status` without this fault must therefore read every fragment in each call, which is `fsck`. For a node with 8 TB at 200 MB/s that takes 11 hours,
after each step of a rolling restart, and a bit can still flip behind the read. What can be fixed is the use of the answer: no procedure in the
manual erases a working store disk on the word of `status`. A drain reads back each fragment before it deletes the old copy.
Asking for a recent complete scrub only bounds the age of the damage, and would fail `status` for a new cluster's first week.

Measured on six nodes, for 128 MiB and 1 GiB of files: the nodes read 28 and 56 KiB for `status`, and 321 and 2,574 MiB for `fsck`, which is the
check that finds the bit.

The procedures for etcd emptied disks on the word of a term and an index, before anything had read the survivor. They now move those directories
away, and delete them after `fsck`.

**The age of the damage is bounded.** A node stores when it last read each sixteenth of the placement groups. `status` prints the oldest of those times, and fails at
twice the interval. A new node counts from its first start. One time for a whole pass would not do: a pass takes the interval, so its start is two intervals old
just before the next one ends. A node that is behind, as after a long stop, reads eight times as fast. Newer damage is a stated limit, and `fsck` its remedy.

**Test.** `test_status_fails_while_the_scrub_is_overdue` in `tests/integration/faults/test_store_disks.py`. The tests beside it cover
the documented procedure, and the `FragmentDiskTest.Scrub*` tests the scrub.

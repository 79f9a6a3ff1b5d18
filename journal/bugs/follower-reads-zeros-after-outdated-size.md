# With passthrough, a follower read one row as zeros

**Found by** a language model that tested release 0.5.0 without having written it. The cause below is **not confirmed**.

**Symptom.** With default settings and no `O_RDWR` descriptor, a log's follower read zeros in 3 of 4 runs of 40 s. A second model saw it once in about 480,000 appends on a busy machine:
exactly one row of 1,000 bytes, inside a page, and still zeros at the next read. The rows around it were right.

**Suspected cause.** Only a truncation of the page cache zeroes such a range in place. A write advances the inode's `attr_version` just before it raises the size. A GETATTR that starts in between
is answered with the kernel's previous size, and the kernel applies that reply. The writer's CPU must stall there for a whole round trip, as that of a virtual machine can.

**Change.** While the backing inode is smaller than the file, the mount invalidates its attributes before it replies, so the kernel ignores the reply.

| Experiment | Result |
|---|---|
| Does Linux 7.3 zero a page beyond its size when it reads it? | No |
| 31,151 appends that each cross a page boundary | No zeros |
| A minimal FUSE server with the same replies, without the change | No zeros in 960,000 appends. So the suspected cause is rarer there, or wrong |

**Cost.** One notification for each GETATTR during an append.

**Test.** `test_preempted_followers_of_a_log_read_no_zeros` is this race, but meets it too rarely to show the change's effect.

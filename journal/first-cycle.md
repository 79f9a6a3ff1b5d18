# The first cycle of a mount

## Problem

On an idle Zen 5 machine with the store on disk, a new mount's first cycle (150 deltas on a dense 4 GiB file) ran at 664 to
771 MiB/s at 2b1ef4a, against 984 to 1,086 at 307d16b. The second cycle was equal. The buffer pool frees idle slabs within 10 s,
so a job that cycles every few minutes pays for much of a first cycle each time.

## Finding the cause

The first suspect was the node's new put path, and it was wrong. The nodes used less CPU time than those of 307d16b, while the
mount used about 2 s more in its first cycle than in its second. On an idle Zen 3 machine, nodes without io_uring or with 16 event
loops changed nothing beyond the noise; the loss there was at most 7%.

A timeline showed only 399 MiB written and 56 MiB uploaded after 1.2 s, with staging far from full. In a profile, 28% of the mount's
samples cleared new huge pages, two thirds of them below `fuse_dev_read`. 307d16b had staged in the page cache.

- In these virtual machines the first touch of a huge page can be slow, presumably when the hypervisor has to back it.
- The FUSE device pins its destination with `get_user_pages`, which takes that fault under the process's mmap lock. A new
  mount also starts its threads and grows its heaps then, and each `mmap` and `mprotect` needs that lock exclusively.
  From Linux 6.4 on, an ordinary store takes the same fault under the lock of its mapping alone.

## The fix

A FUSE thread stores to the first and last byte of its buffer before it reads a request. First cycles in MiB/s, in five
alternating rounds on a Zen 5 machine with Linux 7.3 at a load average of about 70, which explains the spread:

| Variant | Rounds | Median ratio to 307d16b |
|---|---|---|
| 307d16b | 1,099; 572; 448; 1,345; 1,225 | 1 |
| Without the stores | 769; 357; 594; 808; 781 | 0.64 |
| With them | 878; 764; 879; 1,616; 1,085 | 1.20 |
| Also `mount.reserved_memory_size = 512MiB`, the default outside `cluster up` | 962; 794; 1,204; 1,392; 807 | 1.03 |

With nodes that discard, the stores won five of five pairs, by 14% to 79%, and saved no CPU time: the faults remain, and only the
waiting is gone. The lock was inferred from that and from the call stacks; its wait time was not traced. A first cycle is still
slower than a second.

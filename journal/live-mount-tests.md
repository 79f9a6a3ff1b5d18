# Testing the semantics on live mounts

## Problem

The overlay's property tests passed, but they do not involve the kernel, a second host or a dying process, and most of
[the semantics](../docs/semantics.md) are about exactly those. The live-mount tests were written from the promises. A
second set came from reading `src/fuse` and `src/overlay` and turning each suspicion into a test.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Running `sparsefs` while a file is dirty | `subprocess`; a writer in its own process for each test; a fork server | A fork server. A child closes the descriptors that it inherits, and that close commits the file, so `subprocess` changes the history under test |
| Mappings | Python's `mmap`; `mmap(2)` through ctypes | ctypes. Python's object keeps a duplicate descriptor, so "close, then store" cannot be expressed, and it holds the GIL during a stalled page fault |
| Knowing that a call is in flight | Sleep; counters | The store's counter of stalled requests, and the thread's `wchan` |
| Lost, late and duplicated commits | Hooks in the product; a proxy | A TLS proxy in the test, so the binary under test is the one that ships |
| Isolation | A cluster for each test; a shared one | Reused until a test fails or kills nodes: set-up takes 0.1 s instead of 1 to 3 s |
| Linear time of 200,000 tiny writes | Wall time; the daemon's CPU time | CPU time, against 20,000 writes. The tests ran at a load average of 100 on 32 cores |

The cluster first had a maintenance node. Its own reads met the injected stalls, so a test could take one of them for
its own request and go on too early. The fixture now runs `gc` between tests instead.

## What the tests found

Plain reads, writes, flushes, crashes and remote commits passed on the first run. The faults were in the less common
paths to the same state, and most came from the reading, not from the failures that other filesystems are known to have had.

| Fault | Cause |
|---|---|
| `O_TRUNC` tore a running write | With atomic `O_TRUNC`, the kernel sends the truncation without the inode lock |
| A commit overwrote a file that the writer never opened | Every name that a listing had shown for the inode could become the fallback name |
| `fsync` succeeded with the data discarded | The "unlinked here" flag outlived the name that it was about |
| Writeback reverted a punched hole | Only writes were guarded against stale pages |
| An append landed past a gap of zeros | A failed `truncate` stayed applied, while the kernel kept the old size |
| `copy_file_range` to an `O_SYNC` handle was not durable | The kernel sends no FSYNC after it |
| Stores to a mapping stayed uncommitted | The commit waited for the last handle, readers included |
| `O_CREAT` after a remote removal gave `ESTALE` | A reader's handle kept the name bound to the removed file |
| A full store gave `EIO`; `stats` hung without etcd; the daemon outlived `umount --force` | Error and shutdown paths that no earlier test reached |
| `SIGKILL` to the process group left an unkillable thread | The helper that aborts the connection died with the daemon |

Wrong guesses: a commit with 200 clone sources does not exceed etcd's transaction limit, 24 failed flushes in a row
still end in whole revisions, and I/O whose buffer is a mapping of the same file does not deadlock. A direct write
cannot be used to block the daemon in an invalidation: on Linux 7.3 it did not reach the daemon while a fault on its
page was stalled. `SEEK_DATA` can.

## Can the tests fail?

One build had three mechanisms removed at once.

| Removed | Failing tests |
|---|---|
| The barrier before a close's cut | 3: a 16 MiB write against `close`, 300 simultaneous closes, and the 30 s flush, each with a write torn at 1 MiB |
| The guard against stale writeback | 2, both with a reverted write |
| The wait for a pending RELEASE | None. A remote commit takes longer than a RELEASE, so this race is untested |

Kernels before 6.19 are tested only in part ([older-kernels.md](older-kernels.md)). Also untested: a failure of one file's uploads while another's succeed, since faults are
injected for a whole node.

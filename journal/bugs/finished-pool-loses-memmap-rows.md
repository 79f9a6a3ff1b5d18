# A finished process pool loses rows of a new `numpy.memmap`

**Found by** a model that tested clients. 0.3.0 has it too. Partly fixed.

**Symptom.** The workers of a `with multiprocessing.Pool()` block fill a new, never synced array without `flush()`. The end of the block
sends them `SIGTERM`, and their rows become a draft. `numpy.load` returns zeros, and only an `fsync` or a rename gives `EIO`.

**Cause.** On an unsynced base, a killed writer's changes are abandoned if they keep the size and change committed data. Filling a hole is
exempt, but NumPy sizes the file by writing one zero at its end. The array's last element therefore changed committed data
(`changes_base_data`). It probably became more frequent when a flush began to wait for dying writers, so that a worker's normal exit no
longer commits first.

**Fix.** A last byte that is zero and follows a hole counts as part of that hole, as if `ftruncate` had sized the file. A synced base, and
every other committed byte, are protected as before.

| Build | Rounds of 300 with lost rows, in concurrent runs on a loaded machine |
|---|---|
| 0.3.0 | 88 |
| Before the fix | 145 |
| With the fix | 15 |

**Cost.** A job that is killed after it has filled a new array's last element now commits its rows, as it did if it was killed before that.

**The remaining cause.** Each of the 15 rounds had a commit after the array's creation, by the close of one worker. A commit stores whole pages, so the zeros beside
the finished rows became data, and the next store to them was a checkpoint edit.

**A second fix, which was undone** (18779f5b and f92cc423). The mount remembers the revision that the file had when the stores began. After `SIGTERM`, a zero that is a hole in that revision still counts as a
hole. It forgets the revision at a `write`, a truncation, an `fsync` or `msync`, a close by the file's only process, and the last RELEASE. Every byte that is not zero is
protected as before.

**Mistake.** A model that tested this kept an idle `O_RDWR` descriptor open while one job saved a checkpoint and exited. A second job got `SIGTERM` in an edit of its tensor of zeros, which became
the head; 0.4.0 leaves a draft. Two adjacent committed pages that have only zeros now count as data, because a program has stored to them
(`test_terminated_edit_of_a_finished_checkpoint_leaves_a_draft_beside_an_idle_opener`). Counting a single page lost rows in 8 of 240 runs of a pool, against none: each of those heads had one page
of zeros, probably written back between a worker's page fault and its store.

**Why it was undone.** Such an edit was still committed if it changed only shorter runs of zeros, and a pool whose parent has the array open makes the same calls. So the fix
traded one silent fault for another, and tore a checkpoint that 0.4.0 keeps whole. The figures below are what it gained.

**Workers that the pool replaces** (`maxtasksperchild=5`) still lost rows in 2 of 30 runs, against 15 with 0.4.0. The cause was not traced.

| Pool of 4 workers with a `memmap` each, 64 rows | Wrong runs of 60 with 0.4.0 | With the fix |
|---|---|---|
| Rows of 8,000 bytes | 12 | 0 |
| Rows of 80 bytes | 20 | 0 |
| The parent keeps its mapping, rows of 8,000 bytes | 10 | 0 |
| The same with rows of 80 bytes | 12 | 0 |

Both builds ran alternately on a loaded machine. A pool that inherits its parent's mapping lost no row in 120 runs of either. An earlier prototype had counted 23 wrong runs
of 240 for such a pool, with a program that was not kept.

**Cost.** Two processes that fill a new array, one of which has closed it once, are this pool. If a scheduler ends them by `SIGTERM`, their rows so far were committed,
as they already are without that close.

**Rejected.**

- Committing the stores to any file that was never synced. In a prototype no pool of 240 lost a row, against 28, but each of three killed `memmap` jobs tore its checkpoint.
- Exempting `SIGTERM`, which is also the signal of a scheduler.
- Counting every committed zero as a hole. A checkpoint has tensors of zeros, and an edit may begin with one.

## The limit

In each pair the mount gets the same requests and the same signal.

| File | Needs the stores | Needs the old bytes |
|---|---|---|
| Synced | A worker maps it, stores its last row, and gets `SIGTERM` from its pool | A job maps it, stores the same row as the first of ten, and gets `SIGTERM` from a scheduler |
| Not synced; an earlier process has stored a third of it and exited | A worker stores the next element, which was its last task, and gets `SIGTERM` | The earlier process saved a checkpoint that ends in a tensor of zeros. A job edits the first element of that tensor, and gets `SIGTERM` |

The mount keeps the old bytes, since a draft can be restored and a torn head may already have been loaded. Run the pool under `sparsefs edit`, or call `flush()` in the workers.

**Tests.** `test_terminated_worker_fills_the_pages_that_another_worker_has_committed` (an expected failure), `test_killed_edit_of_zeros_that_no_pool_makes_leaves_a_draft`,
`test_terminated_edit_of_the_zeros_of_an_unsynced_checkpoint_leaves_a_draft` and `test_killed_edit_of_the_last_byte_of_a_sparse_file_leaves_a_draft`. The second pair is the case of
`test_terminated_worker_fills_a_new_memmap` with a partial commit, an expected failure.

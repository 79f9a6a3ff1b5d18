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

**Open.** Each of the 15 rounds had a commit after the array's creation, probably by a late worker's close of the descriptor that it had mapped. A commit
stores whole pages, so the zeros beside the finished rows become data, and the next store to them is a checkpoint edit.

The fix does not help a synced file. There, a later tester saw the next rename give `EIO` in 11 of 25 rounds, against 2 of 25 with 0.3.0, in one run of each.

**Rejected**, without a build. Both would publish half of a preempted job's edit over an unsynced checkpoint:

- Exempting `SIGTERM`, which is also the signal of a scheduler.
- Counting every committed zero as a hole. A checkpoint has tensors of zeros, and an edit may begin with one.

**Tests.** `test_terminated_worker_fills_a_new_memmap`, whose case with a partial commit is an expected failure, and
`test_killed_edit_of_the_last_byte_of_a_sparse_file_leaves_a_draft`.

# The late release of a closed `flock` descriptor committed half of the next edit

**Found by** a model that tested the operator's tools under load. Release 0.3.0 had the race, about 20 times less often.

**Symptom.** 200 processes each locked, read and closed their own file, and then edited it through a new descriptor with no lock. In 3 and 4 of 1,000
edits the first of two writes became a revision. With `commit=fsync`, 11 and 4 gave `ESTALE`.

**Cause.** `close` returns before the kernel sends RELEASE, which ends the lock. The next open and write overtook it, and the release flushed that write,
or left it conditional on the ended lock.

**Rejected by reading.** An open could wait for the RELEASE of a closed handle that has a lock. But the exit of `flock 9` is such a close too, so each
open under a shell's lock would wait 250 ms, and a longer delay would still lose the race.

**Fix.** Each close sends a FLUSH, so the last FLUSH is the end of the lock unless a mapping holds the handle. If the file had no changes after that FLUSH, no
closer had it mapped, and the handle has not been used since, the release neither flushes nor restricts later changes.

**Mistakes.** The first version took a handle that had read no page for unmapped, and any cached page for a possible store. A model that tested it refuted both. After
`flock`, `mmap` and `close`, the `munmap` released the lock with no flush, and the next holder's update was lost. And a `read` through a read-only descriptor fills
the cache, so that half an edit still replaced a synced file in 8 of 10 kills, against none of 40 on 0.3.0. The mount now reads the closer's mappings, and cached
pages count only beside another `O_RDWR` handle.

A second tester showed that the mark of a mapping outlived it, since Python's `mmap` closes its duplicate before it unmaps; each process's last close now counts.
It also found an older loss: a handle that had written was not flushed at the end of its mapping (`test_end_of_a_mapping_commits_later_writes_also_if_its_descriptor_has_written`).

The state of 0.3.0 names no mapper, so a lock whose descriptor it had closed ended without that flush after a handover. Such a handle now counts as mapped by an unknown
process (`test_end_of_a_mapping_that_keeps_a_lock_of_the_previous_release_commits_later_writes`).

**Cost.** Each close of a descriptor with an exclusive `flock` or OFD lock reads `/proc/PID/maps`, for at most 200 ms: 5 ms for 2,000 mappings on a loaded machine. So does a
child that closes inherited descriptors before its exec. With PyTorch imported and 100 HDF5 files open for writing, `subprocess.run` took 345 ms, against 17.

**What stays.**

- The race, if a closer has the file mapped, is hidden or closed it under 0.3.0, if an `O_RDWR` holder has read through a mapping, or if cached pages may hold the stores of another handle.
  Release 0.3.0 met it far less often: in none of 20 kills, against 7 of 10.
- A child that closed its descriptor before an exec still counts as a mapper. The flush at the end of a mapping also widens the race for a holder that has written: 9 of 600 kills left
  half an edit, against none of 400 before.
- A loss that the fix brought: a worker maps the file and closes its descriptor before its parent locks and closes it. The worker's exit then ends the lock without a flush of other
  descriptors (`test_end_of_a_mapping_whose_process_closed_before_the_lock_commits_later_writes`, an expected failure). Taking each close before the lock for a mapping
  would bring the race back for every shell, whose redirections close a duplicate.

**Limit: the kernel.** `mmap` and `munmap` send no request, no FLUSH says that it is the last, and RELEASE is sent after the call that caused it has returned. So these two programs
send the same requests: SETLK and FLUSH of the first handle, OPEN and WRITE of a second, and RELEASE of the first.

| Program | Needs at the RELEASE |
|---|---|
| `flock`, `mmap`, `close`, `munmap`, and then half of an edit without a lock, which overtakes the RELEASE | No commit |
| `flock`, `mmap`, `close`, a whole edit under the lock that the mapping keeps, and then `munmap` | A commit, before the next holder reads |

`/proc` shows a mapping at the FLUSH in both, and none at the RELEASE. The same holds for the worker that closed before the lock: by its requests it is a shell's child that closed a duplicate.
A prototype that never flushed at such a RELEASE ended the first fault and made three tests of the second lose an update silently; so did ignoring only the cached pages. Request IDs do not order a
RELEASE either: in one measurement it came after the next request in 14 of 700 rounds. Call `flock(LOCK_UN)`, which is synchronous, or `fsync` under the lock.

**Tests.** `LateReleaseTest` in `vfs_test`, `test_release_of_a_closed_lock_spares_the_next_edit_after_a_cached_read` and
`test_end_of_a_mapping_that_keeps_a_lock_commits_the_writes_of_another_descriptor`. `test_release_of_a_closed_lock_spares_the_next_edit_of_a_mapped_file` is an expected failure.
So is each case of `test_late_release_commits_no_part_of_the_next_edit`, and so are `test_late_release_of_a_hidden_holder_commits_no_part_of_the_next_edit`,
`test_late_release_of_a_lock_of_the_previous_release_commits_no_part_of_the_next_edit` and `test_late_release_does_not_fail_the_next_edit_with_commit_fsync`.

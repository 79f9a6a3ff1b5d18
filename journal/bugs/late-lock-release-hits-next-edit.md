# The late release of a closed `flock` descriptor committed half of the next edit

**Found by** a model that tested the operator's tools under load. Release 0.3.0 had the race, about 20 times less often.

**Symptom.** 200 processes each locked, read and closed their own file, and then edited it through a new descriptor with no lock. In 3 and 4 of 1,000
edits the first of two writes became a revision. With `commit=fsync`, 11 and 4 gave `ESTALE`.

**Cause.** `close` returns before the kernel sends RELEASE, which ends the lock. The next open and write overtook it, and the release flushed that write,
or left it conditional on the ended lock.

**Rejected by reading.** An open could wait for the RELEASE of a closed handle that has a lock. But the exit of `flock 9` is such a close too, so each
open under a shell's lock would wait 250 ms, and a longer delay would still lose the race.

**Fix.** Each close sends a FLUSH, so the last FLUSH is the end of the lock unless a mapping holds the handle. If the file had no changes and no cached
pages after that FLUSH, and the handle has not been used and has read no page, the release neither flushes nor restricts later changes.

**Cost.** If only a mapping that has read no page keeps the lock, its end no longer commits what another descriptor has written meanwhile. That
descriptor's own flush does.

**What stays.** The race, for a file that has cached pages at that close: they may hold stores that were made under the lock.

**Tests.** `LateReleaseTest` in `vfs_test`. `test_release_of_a_closed_lock_spares_the_next_edit_of_a_mapped_file` is an expected failure.

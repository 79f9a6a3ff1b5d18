# Kept pages make a host's first lock give `ESTALE`

**Found by** a language model that compared the [kept pages](../changed-pages.md) with release 0.4.0.

**Symptom.** A host has read a file without a lock. Another host commits, this one opens the file, the other commits again, and this one's `flock` gives `ESTALE`.
Release 0.4.0 moved the handle to the head, unless the first of those commits was missing.

**Cause.** A read of a cached page sends no request, so cached pages count as read by every readable handle. The open used to drop them all, and now keeps the unchanged ones.

**Partial fix.** A host keeps no pages of a file that it has tried to lock. So the error occurs once, and a reopen succeeds. Before that, a contended lock could fail on every attempt.

**Option, not built.** With a backing mount, an `O_RDWR` handle reads no page that was cached before its open, because `mmap` drops them. It could be exempt. A read-only handle cannot.

**Test.** `test_first_lock_after_an_open_that_kept_pages_moves_to_the_head`, an expected failure.

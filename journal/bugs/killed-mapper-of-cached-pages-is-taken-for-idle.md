# A killed process that stored to cached pages counts as idle

Found by a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** Two workers each opened and mapped a synced file, and another process read it. The first worker stored and was killed. The
other's `close` succeeded and committed the half edit.

**Cause.** A death counted only if its handle had read a page. A store to a cached page needs no read, and writeback names the handle that
was mapped last.

**Fix.** An `mmap` of a direct handle drops the file's pages, so each page that a process stores to was read while it had the mapping. At
each page read, the mount looks in `/proc` for a writable mapping in the opener of each `O_RDWR` handle that has neither changed the file
nor read a page. A death counts if one was found or the answer was unknown, or if both that handle and the mapped one have `O_DSYNC`.

**Rejected.** Counting the death of every `O_RDWR` holder, which fails an edit beside an idle one. A limit of 1 s on the checks of a
handle had the same effect after 15,000 page reads, as a model that tested the fix found.

**Cost.** Each page read takes one read of `/proc` for each idle handle: about 70 µs on Linux 7.3, and more before 6.11, which formats every
mapping. The death of an opener that counts as mapped, but never stored, abandons the unsynced stores of others.
A read-only mapping that `mprotect` makes writable
after the last page read is missed.

**Test.** `test_killed_mapper_of_pages_that_another_process_has_cached_leaves_a_draft`.

A model that tested this found [slow page reads](idle-opener-slows-page-reads.md), which are fixed.

**The limit.** A job with `O_DSYNC` that maps the file a second time is missed (`test_killed_synchronous_handle_that_was_mapped_twice_leaves_a_draft`, an expected failure).
A opens a synced file with that flag, maps it and unmaps it. B maps the file and reads it. A is killed, and B closes the file.

- In the first program B has stored its whole edit, and A has been idle. The `close` must commit (`test_kill_of_an_idle_synchronous_opener_does_not_fail_a_mapped_edit`).
- In the second A has mapped the file again, and stored the same bytes as half of an edit. The `close` must not commit.

Neither that `mmap` nor the store sends a request, writeback names B's handle in both, and A's mappings are gone from `/proc` before the first request of its death. A prototype
that counted the death of every `O_RDWR` opener dropped a finished edit in 5 of 5 runs. Run the job under `sparsefs edit`.

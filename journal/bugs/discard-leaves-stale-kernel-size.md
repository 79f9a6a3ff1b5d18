# The kernel kept the size of discarded changes

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** A reader had a synced file of 8 MiB open. A writer truncated it, wrote 1 MiB and was killed. After the discard, `sendfile` ended
at 1 MiB, a load raised `SIGBUS`, and a write with `RWF_APPEND` overwrote the checkpoint at 1 MiB.

**Cause.** The discard invalidated the pages and the attributes. That leaves `i_size`, which those calls use with no request.

**Fix.** If the file stays in use, the barrier helper then fetches its attributes until the kernel has kept them. An open that waits for
the discard waits for that too. If the helper fails, the next open replaces the pages and the size.

The first version reached only the current cache generation. A reader that stayed open across two killed writers, the first of which left
a mapping in an orphan, kept the second one's size. The helper's alias can now name each generation.

**Cost.** One request of the helper for each discard beside a reader.

**Tests.** `test_open_reader_gets_the_size_of_the_base_after_a_discard`, `test_open_that_discards_changes_gets_the_size_of_the_base`,
`test_append_after_a_discard_goes_to_the_end_of_the_base`, `test_reader_in_a_retired_cache_generation_gets_the_size_of_the_base`.

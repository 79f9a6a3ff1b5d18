# An idle `O_RDWR` open and close commits another process's stores

Found by a model that tested release 0.3.0 without having written it.

**Symptom.** A process is halfway through an edit of a synced checkpoint through a mapping. Another opens the file `O_RDWR` and closes it.
That commits the half edit, which stays the head if the writer is killed.

**Cause.** The close writes the pages back, and any `O_RDWR` handle may have dirtied them.

**Rejected.** Ignoring the close of a handle that has read no page. The mount sees neither an `mmap` nor a store to a page that another
handle has cached, so that close could succeed without its own process's stores.

**Fix.** The close is ignored if the closer has no other handle of the file, and two facts show that this one was never mapped:

- `/proc` showed no mapping in its opener at [any page read](killed-mapper-of-cached-pages-is-taken-for-idle.md) since its open.
- Writeback names the handle whose first mapping is the newest, and each pending one named a handle that was mapped before this open.
  That excludes a mapping by a child. For a handle that was opened earlier, `/proc` must have shown no other process with a writable mapping at the
  editor's first page fault.

**Cost.** That fault reads the start time of every process, if another process has an idle `O_RDWR` handle.

**Open.** The fault remains for a handle with `O_SYNC` or `O_DSYNC`, whose `mmap` drops no page, and for an earlier handle if several processes had
mappings at that fault. Nothing shows that such a handle has no stores, and ignoring its close could break the first promise. A
[trace of stores](killed-worker-stores-to-cached-pages.md) would not show it either: it has no record of a store to a page that is already dirty.
`commit=fsync` avoids it.

**Tests.** `test_close_by_an_idle_opener_does_not_publish_the_stores_of_another_process`, an expected failure with `O_DSYNC`;
`test_close_by_an_idle_opener_publishes_no_store_that_was_made_while_it_was_open`;
`test_close_by_an_earlier_idle_opener_does_not_publish_the_stores_of_another_process`;
`test_close_by_an_earlier_opener_commits_the_stores_of_its_child`; and `test_close_commits_stores_to_pages_that_an_earlier_mapping_has_cached`.

## The limit

A parent maps a synced file, and its pages get cached. It forks a child, which opens the file `O_RDWR` and closes that descriptor.

- In the first program the child has stored a whole edit to the inherited mapping, and its `close` must commit it, by the first promise
  (`test_close_of_a_second_handle_commits_the_stores_of_its_process_to_an_inherited_mapping`).
- In the second the parent has stored the same bytes as half of an edit, and is killed after that `close`. The head must not have them.

A store to a cached page sends no request, and writeback names the parent's handle in both. Where the mount commits today, with `O_DSYNC` or after a `write` by the parent,
the first program works, so a rule for the second would break it silently. That includes one which was considered and not built: to ignore the close of a direct handle
since whose open no page has been cached. Run the edit under `sparsefs edit`, whose working copy no other process opens.

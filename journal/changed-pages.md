# Keeping cached pages across revisions

## Problem

The first open of a new revision dropped every cached page. A checkpoint exceeds the block cache, so a host downloaded all 640 MiB of a file again after an edit of 4 bytes.

## Which pages are right

The last close records `page_head`, the revision that all pages hold, if nothing can have put other bytes there: the file is clean, has the size of its head, is not unlinked,
and has no revoked mapping. The next open compares that revision with its own, and invalidates the pages that differ. Every path that changes the file without that step, such as
`truncate(2)` and CREATE, clears the record first, and any failure drops all pages as before.

| Option | Result |
|---|---|
| Pin the cached revision | An etcd key for each cached file of each host, and retention that no longer frees space. No |
| Record checksums of the pages | 1 MiB of memory per GiB, and a hash of every cold read. No |
| **Compare the two trees, with no pin** | A tree is immutable and verified, so the comparison is right or fails. The host has just read the old tree, and usually still has it after its collection |

An open needed no store before. It now waits for the trees for at most 2 s and 0.25 s per cached GiB, and only if at least 2 MiB are cached.

With one mount, the kernel drops every page when a reply changes the size. A store notification raises it and drops nothing, so growth keeps the pages. Nothing
does that for a shrink, short of `FUSE_EXPLICIT_INVAL_DATA`, on whose absence other code relies. A backing mount keeps its pages in both cases.

A lock call cannot move a file with cached pages to a later head, since a reader may have used them. It gives `ESTALE`, and relies on the reopen to drop the pages. An independent
test found that a contended lock loop could now fail for ever. So a file that this host has ever locked keeps no pages across revisions.

## Read-ahead undoes the gain

The kernel then asks only for the changed pages. But read-ahead would fetch four times each run of faults, the rest of a large `read`, and the prefill's 32 MiB, all of which
the kernel has. Turning it off would cost a round trip for each MiB of thousands of deltas. So while the page cache seems to have half of the file, `ReadAheadPolicy` runs on the
uncached bytes, numbered consecutively (`UncachedSpace`). A scan is sequential there, and its window covers the next deltas. The mount is not told of evictions: after
8 MiB of requests for pages that it took for cached, it returns to plain read-ahead.

## Beside an old mapping

A server that still maps the old weights keeps the old kernel inode, so the new revision gets another, with no pages. `PageCopier` answers its page reads of unchanged ranges from
the old inode, also after a rename over the file. It holds a descriptor of that backing file, because the old mapping usually ends before the new one is read.

`FUSE_NOTIFY_RETRIEVE` would work with one mount too, but returns a page whose read is running or has failed, with whatever it holds. A `pread` of the backing file honours that state.
After each copy, both nodes must still have their revision and must have had no writer.

## Not done

A file that is renamed over one that is neither open nor mapped starts with no pages, because the kernel frees the old inode at the lookup. A read-only mount has no backing mount, so it copies none.

## Measurements

`python -m bench read-patterns --parts changes`: 512 MiB, no disk tier, one run of the release and three of the new code. Bytes that a second scan downloads:

| After | Release 0.4.0 | Now |
|---|---|---|
| An edit of 4 bytes | 513 MiB | 7 to 72 KiB |
| Eight deltas of 2 MiB | 514 MiB | 16.6 MiB |

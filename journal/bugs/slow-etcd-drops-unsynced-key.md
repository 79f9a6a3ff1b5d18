# A slow etcd or a slow commit dropped the key of unsynced writes

**Found by.** Models that read the fixes of this release without having written them. Release 0.3.0 has no such keys.

**Symptom.** A rename on another host succeeded without discarded writes:

- if etcd stalled for over 1 s after a failed close, or at the writeback of a closed mapping. A background commit then stored no key for a tree restore either;
- with `commit=fsync`, if the writes were closed or unmapped during another process's slow commit.

With `conflict=append`, that rename could also give a false `EIO` after another process had synced the row.

**Cause.** The put of the key, and a close's wait for running flushes, gave up after 1 s. Each commit deletes the keys, also if its cut precedes
the writes. A close took an unchanged local head as proof that no commit had covered them, but a moved append leaves that head unchanged.

**Fix.** A close waits for each flush that has taken its cut, and stores no key if the file is then clean. A writeback cannot
wait for a flush, which may wait for it, so a commit stores the key of later stores again before it returns. The
puts of a failed close and of a background commit get 20 s, and that close waits for its own.

**Failed attempt.** A writeback retried its put until `mount.io_timeout`, unless a writer was being killed. No signal interrupts the wait for a writeback, and a
worker that stores to a cached page is no known writer. A model that tested it saw such a worker end 300 s after `SIGKILL`, and a `pwrite` block. It was undone.

**Cost.** With `commit=fsync`, an unsynced close lasts as long as a running commit of its file. In an outage of etcd, a failed close or a background commit ends up to 20 s later.

**Later fixes.** A key that is missing at the discard is stored in the background once etcd takes it. A tree restore no longer relies on the key of a background commit: it commits the head of
an unchanged file again if another host has that file open, so the base of such a commit is outdated. That adds a revision, also if the other host only reads. Equal contents had counted as the base under
`conflict=refuse`, which a background commit no longer accepts from a synced head.

**Limit.** Between a `munmap` whose writeback met a stall of over 1 s and the end of that stall, a rename on another host misses the stores. The mount can only delay the writeback, and the kernel lets no signal end the wait for one, so a longer delay keeps a
killed process alive, as the failed attempt showed. `munmap` returns no error either. Remedy: `msync`. The key of later stores is also absent for one request after a commit.

**Tests.** `tests/integration/semantics/test_unsynced_keys.py`. `test_late_stores_get_their_key_after_a_stall_of_etcd` and `test_late_stores_get_their_key_after_an_outage_of_etcd` are expected failures.

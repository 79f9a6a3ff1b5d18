# The watchers of one file overload etcd

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** With `sparsefs watch` on one hot file on each of 2,000 hosts, the p99 of every host's cycle rose from 0.3 s to 133 s, and etcd kept changing its leader.

**Cause.** For each event, each watcher read the file's whole history, and had etcd load the whole `sparsefs-log/` prefix to find a record to wait for. etcd also sent each host every change in the filesystem.

**Fix.**

- The counter of the log names the record to wait for.
- The watch of a file covers only the entries of its path and its change marker. etcd does not order those, so the read at a marker verifies the entries, and a changed entry makes the watcher read its path again.
- The events come from the head before and after each marker, or from the entry before a rename. The history is read only if those do not continue from the reader's revision.
- The inodes, the heads and the counter are one request, which the watchers of one file on a host share.

With 20 mounts that watch one file, 30 commits to it and 90 to others, beyond the same load without watchers (one run each):

| | Transactions | Bytes that etcd sent | Watch events |
|---|---|---|---|
| Before | 2,058 | 26.5 MB | 2,420 |
| After | 723 | 1.6 MB | 600 |

**Cost.** A host has a thread and a connection for each of up to 16 watched files, and opens a new connection after each rename over one. The watch of a directory still receives every change in the filesystem,
about 100 bytes each, and each watcher of it makes its own reads.

**Tests.** `watch_cost_test.cc`.

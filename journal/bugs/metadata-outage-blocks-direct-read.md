# With etcd paused, each direct read of a mapped range took 2 s

**Found by** a model that tested the page cache fixes without having written them. No release had it. The cause, the fix and the test are those of
[the read that wrote back its whole file](direct-read-writes-back-whole-mapping.md).

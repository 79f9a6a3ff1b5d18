# An empty store node founded another cluster before a recovery

**Found by** a language model that tested release 0.5.0.

**Symptom.** etcd and the disk of one store node were lost. That node was waiting when the empty etcd started, registered in it, and refused to join the recovered cluster.

**Cause.** The nodes with data make their offers only with their next poll.

**Fix.** A node that has waited over a second for etcd, and finds no placement map, waits 5 s for offers. One that starts just as etcd does can still be first.

**Cost.** A new cluster starts 5 s later if its store nodes were started before etcd.

**Test.** `test_empty_store_node_that_waits_for_etcd_founds_no_cluster`.

# A long history exceeded the limit on a reply of etcd

**Found by.** A model that read release 0.3.0 suspected it, and another reproduced it.

**Symptom.** `log` failed for a file that had replaced 19 others. The test needs a very long host name; with 3,200 revisions, 1,310 bytes a record suffice.

**Cause.** One transaction read up to 32 segments, whatever their size.

**Fix.** A batch whose reply is too large is read in halves.

**Test.** `test_history_over_the_reply_limit_of_etcd_is_read` in
`tests/integration/maintenance/test_history_order.py`.

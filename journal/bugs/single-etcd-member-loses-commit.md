# A single bundled etcd member confirms a commit before it is on disk (open)

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** With the member's filesystem frozen, `fsync` on a mount succeeded. A restart from a copy of the
frozen disk had the old bytes.

**Cause.** etcd 3.4.16 applies and answers an entry of a single member while it is still syncing its log. etcd fixed
that in 3.4.21 and 3.5.5.

**Fix.** None yet. It needs a newer bundled etcd, and a refusal of one member on an older one. Three members, or
`meta_node.etcd_program` set to 3.5, avoid it.

**Test.** `test_single_member_acknowledges_no_write_before_it_is_on_disk` in
`tests/integration/faults/test_etcd_recovery.py` is expected to fail.

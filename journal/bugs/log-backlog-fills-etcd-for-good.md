# The records of a store outage filled etcd for good

Found by a language model that tested release 0.5.0. Updates during an outage left records until etcd reached its quota. It then refused their deletion, and every call gave `EIO` until an operator raised the quota.

**Cause.** Each process could leave 16,384 records, and the condition on `sparsefs-epoch-full` applied to every update.

**Fix.** [Every update waits](updates-return-before-the-log-has-them.md), so a call leaves one record, and a background task waits after 4 MiB. The deletion of records, the turns and the announcements of services ignore the quota.
Calls that fail at once beside a full store can still fill etcd, which now recovers with the store.

**Test.** `test_etcd_that_is_full_of_records_recovers_when_the_store_does`.

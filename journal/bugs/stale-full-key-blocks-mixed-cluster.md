# The mark of a full database outlived a raised quota

**Found by.** A model that tested the fixes of this release without having written them.

**Symptom.** etcd reached its quota during an upgrade. After the quota was raised, every open on an upgraded mount still gave `EIO`.

**Cause.** Only the supervisor of a leader on etcd 3.5 deleted [that mark](etcd-35-ignores-quota.md), and a member of release 0.3.0 led.

**Fix.** Every supervisor and maintenance node deletes it if the leader's database is below the leader's quota.

**Cost.** One read in each of their checks of the space.

**Test.** `test_full_mark_of_an_earlier_leader_is_removed_under_a_leader_on_the_previous_etcd` in `tests/integration/faults/test_etcd_space.py`.

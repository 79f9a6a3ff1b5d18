# Members on both sides of etcd 3.5.33 diverged at the quota

**Found by.** A language model that compared the project's assumptions with etcd's source.

**How it showed.** With one member on 3.5.30 and two on a build with the change of 3.5.33, a quota of 4 MiB and four
writers, 5 to 27 of 85 to 138 synced files were lost, in 3 of 3 runs.

**Cause.** Under its space alarm, etcd skips a logged transaction whose cost is above 0. Every update was nested so that
its cost would be 0. From 3.5.33 a nested put has a cost, so the newer members raised the alarm and then skipped entries that the older one applied.

**Fix.** The supervisor gives etcd a negative quota, which turns off the checks that raise the alarm
(`NewBackendQuota`). No logged entry then depends on a cost. `sparsefs-epoch-full` already enforced the quota on 3.5, and
etcd's metric still has the number, so clients read its magnitude. A member of release 0.4.0 on 3.5.32 or older never raises the alarm for
a nested put. One on 3.4 does, so 3.5.33 and later refuse to start beside it.

| Not chosen | Why |
|---|---|
| Refuse every start across the boundary | No rolling upgrade of etcd could cross it |
| Add a flat put, so that every release refuses an update | The mounts of 0.4.0 still send nested ones during the upgrade, and the flat ones would raise the alarm |
| A larger quota for etcd than for sparsefs | An old maintenance process deletes `sparsefs-epoch-full` below etcd's quota |

**Left.** An etcd that sparsefs does not supervise keeps its alarm. `status` of release 0.4.0 shows no quota for an upgraded member.

**Test.** `test_members_raise_no_space_alarm_at_their_quota` and
`test_etcd_that_counts_nested_puts_is_refused_beside_the_previous_etcd`. No etcd from 3.5.33 was available for the fix, so
the mixed cluster was not run again.

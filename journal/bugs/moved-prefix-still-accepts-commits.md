# A host with the prefix from before a move commits unreadable revisions

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** After the documented move, a host with the old config starts, and other hosts get `EIO` for what it
commits.

**Cause.** Both prefixes have the marker.

**Fix.** A writable mount or a maintenance process whose endpoint, bucket or prefix differs from the last one creates an object with a
random key, and records that key in etcd. An alias of the bucket has the object, and an earlier copy lacks it. Each client looks
for it at its start, and again if the record has changed at an upload's first put or at a sweep. A process that changes the record
must also reach the root nodes of the last commit and upload, so a copy is refused if a host has committed to the old prefix since.
`metadata claim-bucket` overrides both checks.

**Mistakes.** A model that tested the first version found four. A restore into an empty etcd forgot a move, and now records its own prefix.
The check looked for the last commit neither under settings that had been
used before, nor at an upgrade, so an outdated copy could lock out the right one. And it did not start on a full bucket; the first
put now completes the move.

**Not chosen.** Comparing the settings refuses aliases. A new step for a move protects nobody who follows the old procedure. A new
object for each upload would be exact, but adds a PUT and an etcd write before each commit's first PUT.

**An upload that spanned the move** passed those checks. So each commit is now conditional on the record being unchanged since the host's last
check, and repeats the check otherwise. A commit can also land between the mover's look at the roots and its new record, so the mover looks again
afterwards, and puts the old record back if an object is missing.

**Left.** A copy that is reached under identical settings, by a change of DNS, is not told apart. Hosts of release 0.3.0 check nothing.

**Cost.** On S3, one etcd read before the first put of an upload, and one condition in each commit. A start under other settings than the
last one reads all roots twice.

**Test.** `test_host_with_the_prefix_from_before_a_move_commits_nothing` and the tests after it in
`tests/integration/maintenance/test_restore_safety.py`.

# A valid lock holder got `ESTALE` after the locked file was replaced

**Found by.** A model that tested the fixes for lost locks. Release 0.3.0 does not have this fault.

**Symptom.** Holders locked the data file itself, and some saved by a rename. A waiter got the lock of a replaced file, opened the new one, and released the old lock.
The local process that held the new file's lock and had unsynced writes then got `ESTALE` from `fsync`, and lost its update.

**Cause.** The waiter's open put its grant on the new file, as that of a [lock file](lost-lock-commits-guarded-file.md). The release left it there because the file had changes.
A commit has the locks of all the local writers of its file, and the head had a later grant of that name.

**Fix.** A commit under this host's lock on the file itself omits the grants on earlier files of that name which were valid until their release.
Their holders could have committed the same bytes before the release. A grant that has timed out still refuses the commit, as does a released one once no process of the host has the file's lock.

| Rejected, without being built | Harm |
|---|---|
| Put no grant on a file that has the locked file's name | A holder whose lock has timed out overwrites the next holder's replacement |
| Drop the grant at its release if its handle has not written | The waiter itself can lock and write the new file before it releases the old one |

**Cost and limits.** No further request. By reading, the valid holder still gets `ESTALE` if the waiter's lock has timed out.

**Tests.** `test_holder_commits_after_a_waiter_has_released_the_replaced_file`. For the refusals that remain,
`test_holder_of_a_replaced_file_cannot_commit_over_the_next_update_after_its_unlock` and `test_next_holder_does_not_commit_the_writes_of_a_holder_whose_lock_has_timed_out`.

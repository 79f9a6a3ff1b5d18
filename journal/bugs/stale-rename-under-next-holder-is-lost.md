# A holder whose lock had timed out renamed over the file that the next holder had locked

**Found by** a model that tested the system without having written it. Release 0.3.0 loses the update too.

**Symptom.** Two hosts locked the data file itself, read it, and saved by a rename. The first mount was paused for over 20 s, and renamed between the second
host's read and its save. Both saves succeeded, and the first was lost.

**Cause.** A rename or an unlink [was compared](timed-out-holder-renames-over-locked-file.md) only with the locks of the file's head, and the next holder had not committed yet.

**Fix.** If its caller has locked the file, it gives `ESTALE` while another host has a later write lock. The update is conditional on there being no newer
write lock, so a pause after the check does no harm. A caller that has just closed the lock's descriptor is not refused, although the release follows its `close`.
Nor is a host that has reclaimed its lock after a metadata restore.

**Mistake.** The first version took the host's own key from before such a restore for a next holder's, for 20 s, as a model that tested it showed
(`test_holder_replaces_its_locked_file_just_after_a_metadata_restore`).

**Cost.** One etcd read in a holder's rename or unlink of the locked file. The time was not measured.

**Four more cases,** found by language models that tested that amendment, and fixed from format 5 by [lock tokens](../lock-tokens.md).

| Case | Fix | Test |
|---|---|---|
| After the loss of etcd, the next holder had no key until it reclaimed its lock, so the former holder's rename succeeded | The rename needs the caller's own token, which only a reclaim brings back | `test_former_holder_cannot_replace_a_locked_file_just_after_the_loss_of_etcd` |
| A valid holder got `ESTALE` just after a second restore, whose leftover key looked like another host's | Its token decides, and no other key | `test_holder_renames_its_locked_file_just_after_a_second_metadata_restore` |
| A paused host that had lost the lock reclaimed it after a restore, and the valid holder got `ESTALE` | A revocation leaves a record, and a holder that has one does not reclaim | `HolderThatLearnsOfItsRevocationAfterARestoreDoesNotReclaim` |
| A former holder renamed while another host had a shared lock | Refused for as long as that lock lasts | `test_former_holder_cannot_rename_while_another_host_has_a_shared_lock` |

**Test** of the first fix: `test_former_holder_cannot_replace_the_file_that_the_next_holder_has_locked`.

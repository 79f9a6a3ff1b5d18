# A killed idle lock holder fails an edit that began under its lock

**Found by.** A model that tested the lock fixes without having written them.

**Symptom.** A process holds `flock` on a file and changes nothing. Another process of its host, which takes no lock,
makes its first unsynced write meanwhile. If the holder is then killed, each `fsync` of the writer gives `ESTALE`, and
the edit becomes a draft.

**Cause.** The mount cannot tell such a writer from a worker for which the holder took the lock, whose changes must not
overwrite the next holder's.

**Fix.** If the holder wrote nothing and no writer has failed, the commit applies on two conditions: its base is still the head, and no host has
a write lock. That equals taking the lock again. It still gives `ESTALE` beside or after another holder's update.

With `visibility=open`, [covering every descriptor](unlock-misses-second-descriptor.md) had
spread the error to a logger at another revision. Its appends under `conflict=append` overwrite nothing, and no longer
depend on the released lock.

**Rejected.** Dropping the condition if no writer has died: a worker that outlives its killed launcher would overwrite
the next holder's update.

**Test.** `test_killed_holder_does_not_fail_a_logger_of_another_revision`;
`test_killed_holder_does_not_fail_an_unrelated_edit_that_began_under_its_lock`;
`test_edit_under_a_killed_holder_does_not_overwrite_the_next_holder`.

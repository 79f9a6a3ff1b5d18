# With `commit=always`, a killed job's periodic commit replaced a later save

**Found by** a model that tested the operator's tools. Release 0.3.0 has it too.

**Symptom.** A job was killed while its periodic commit was uploading to a slow store, or earlier while an idle child kept the descriptor. Another host then
restored the file, or saved and synced it. Seconds later the dead job's bytes became the head.

**Cause.** The commit that a death starts applies only to its base. The periodic commit had the same changes, and replaced any head, as a `close` does.

**Fix.** The death of the last writer cancels a running periodic commit, as it does a killed closer's. Until the changes are committed or another process writes,
each periodic commit applies only to its base.

**Not chosen.** Making every periodic commit conditional would stop those of a living logger once another host had saved its file. A prototype confirmed that.

**Mistake.** The first version counted only `write()` calls. A model that tested it killed a process beside a living mapper, whose periodic commits then ended
(`test_kill_does_not_cancel_the_periodic_commit_of_a_living_mapper`).

**Cost.** A kill during a periodic commit now has the effects of one before it. If the dead writer's changes become a draft, because the head has moved or an outage outlasts
`mount.io_timeout`, an idle writer of that host gets `EIO` from its next `fsync`.

That `EIO` is required: the writes were acknowledged on that host and the idle writer may have read them, so by the first promise its `fsync` cannot succeed without them.
If the head has not moved, it gets no error (`test_kill_during_a_periodic_commit_fails_an_idle_writer_only_if_its_writes_are_lost`).

**A mapper without a descriptor.** No close reports its death, so its periodic commit still replaced a later change. The RELEASE that starts the commit of its stores now
cancels that periodic commit too, whether it follows a death or a `munmap`. Either already applied only to its base if no periodic commit was running
(`test_periodic_commit_of_a_killed_mapper_without_a_descriptor_does_not_replace_a_later_change`).

**Beside an idle mapper.** Another process's idle `O_RDWR` mapping counted as a living writer, so the killed writer's commit stayed unconditional. A mapper now counts only
while the file has uncommitted stores. If another host has saved meanwhile, the discard revokes the idle mapper, as it does after a kill before the periodic commit.

**Test.** `test_periodic_commit_of_a_killed_job_does_not_replace_a_later_change`. Its first version waited for a stalled upload, which precedes the periodic commit, and so
passed without the fix.

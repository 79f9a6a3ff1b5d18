# An edit or a merge lacked the writes of a stopped or fenced host (fixed)

**Found by** a language model that tested release 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| After an orderly stop of a worker's mount, an edit published half of a save | The stop committed what it had, and released the pin. The worker's later stores to its mapping got no error | A stopping mount records a lost write in each working copy and clone that has a writable handle, before it releases their pins |
| Once a crashed host was fenced, a merge succeeded without its slice | Fencing recorded a loss only in working copies | It records one in clones too, which holds until their next commit |

**Failed attempt.** Comparing the clone's head with that in the pin marked nothing, because most pins store no head. The pin's revision is compared.

**Cost.** A pin does not say whether its host writes, so a clone that a fenced host only read must be written again too. In an outage of etcd,
such a stop takes up to 2 s longer, and keeps its pins.

**Tests.** `test_stop_of_the_mount_of_a_worker_fails_the_edit`, `test_stop_of_the_mount_of_a_rank_fails_the_merge_until_its_clone_is_written_again`
and `test_fencing_of_a_rank_fails_the_merge_unless_its_clone_was_written_again`.

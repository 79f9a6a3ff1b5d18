# `O_APPEND` from `fcntl` dropped other hosts' rows

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** With `conflict=append`, two hosts opened a log, and set `O_APPEND` afterwards, as `fdopen` with mode `a`
does. Each appended and synced a row, and the head had only the second.

**Cause.** The mount tested the flags of the open. For the same reason, a killed writer that had cleared the flag had
its checkpoint edit committed as a log.

**Fix.** Each write updates the handle's flag from its request.

**Mistake.** The first version judged a killed writer by its last write alone, so an appended trailer published half an
edit. A model that tested it found that. A handle is now a log's only if none of its pending writes lacked the flag:
`test_killed_edit_is_not_committed_after_fcntl_has_set_o_append`.

**Test.** `test_o_append_from_fcntl_appends_to_the_head`,
`test_killed_edit_is_not_committed_after_fcntl_has_cleared_o_append`.

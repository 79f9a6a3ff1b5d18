# Several writers each replaced an erased anchor

Found by a language model that tested release 0.5.0. After two of three store disks were replaced, up to seven processes each created a new anchor, and erased the log that the
previous one had begun. Waiting calls gave `EIO` although they had applied, and `test_log_starts_again_after_two_of_three_disks_are_replaced_at_once` failed now and then.

**Cause.** `force_create` had no condition, and `read_surviving_value` could return the intact anchor of a faster writer.

**Fix.** A writer reads the survivor, reads the anchor again, takes a turn in etcd, and replaces only the survivor's version. The new configuration is a
hash of the survivor, the content and the members, so a writer that pauses after its check sends the vote that the nodes already have. Reading the anchor again
alone only narrowed the race. The second read costs about a second.

**Remaining.** A writer that pauses between its survey and its vote for longer than the turn, and has chosen other members, can still replace the new anchor by the survivor. The log then continues or begins again from etcd.

**Tests.** `LogOverloadTest.SlowerWriterKeepsTheAnchorThatAnotherHasJustCreated`, `AnchorTest.ForcedCreationReplacesALostMajority`, `test_waiting_hosts_replace_an_erased_anchor_once_and_keep_its_checkpoint`.

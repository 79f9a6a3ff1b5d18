# A restarted log confirmed commits before it had a checkpoint

Found by a language model that tested release 0.5.0. After two of three store disks were replaced, a save returned, and etcd was lost. The recovery found no filesystem and no backup. `--new-anchor` and the rise to format version 5 had the same window.

**Cause.** A restart dropped the old checkpoint, and the new one was stored in the background.

**Fix.** A new anchor takes over the survivor's state if that is readable. Any other restart stores its checkpoint first, and installs it with the same update of the anchor that drops the old one. A state without a checkpoint confirms nothing.
Only a store that is too full for the checkpoint gets such a state, because a collection needs one to free space.

**Cost.** Updates pause for one scan of etcd whenever the log begins, which includes the rise to format version 5.

**Tests.** `LogOverloadTest.LogThatWasErasedWithItsChunksConfirmsNothingBeforeItsCheckpoint`, `LogOverloadTest.OutdatedLogIsKeptUntilTheNewCheckpointIsStored`, `test_waiting_hosts_replace_an_erased_anchor_once_and_keep_its_checkpoint`.

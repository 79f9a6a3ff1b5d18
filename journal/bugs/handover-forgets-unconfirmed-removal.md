# A handover forgets an unconfirmed removal

**Open.** Reproduced by a language model that tested [the confirmation of every update](updates-return-before-the-log-has-them.md).

`rm` succeeded unconfirmed in a full store, the mount was handed over, and a recovery brought the name back. The next update succeeded, where it gives `EIO` without the handover.
A save to that name then writes into the old file, and so into its hard links. Release 0.5.0 gives no error even without the handover.

**Cause.** `unconfirmed_removal` is only in the memory of `EtcdClient`.

**Test.** `test_undone_removal_fails_the_next_update_after_a_handover`, an expected failure.

# status succeeded while no log service worked

Found by a language model that tested release 0.5.0. It showed in three ways: the systemd unit of a metadata node had no S3 keys; the metadata nodes kept the old prefix after a move; and a primary that could not reach the
store answered pings and kept its position. Each time `status` succeeded, and updates that nobody waited for stayed outside the log.

**Fix.** [Every update waits](updates-return-before-the-log-has-them.md). The unit reads the environment file. A primary whose append fails withdraws, unless it is the last service. If `status` has found no other problem,
it writes an empty record, and fails unless a service confirms that within 10 s. A list of announcements would not have shown a service that cannot append.

**Cost.** One append for each `status` of a healthy cluster.

**Tests.** The last three of `tests/integration/faults/test_confirmed_updates.py`.

# Raising the format version under a running fleet

307d16b reads the `format` key when a mount starts and when a collection does. The plan was to raise that key once every
registered host has announced version 2. Reading the old code showed that this keeps too little out:

- A paused mount is fenced, the version rises, and the mount registers again without looking at it.
- A mount checks the version before it registers, so the rise can fall in between.
- Store nodes are not among the registered hosts and never read the key. Nor do fencing and repair.

The old binary cannot be changed, and it has one check on every request: the value of `sparsefs-epoch`, which it parses
again whenever that changes.

| Option | The old process |
|---|---|
| Fence old hosts as they register | Commits until the next fencing |
| Set `is_restoring`, with a new field that overrides it | Waits for ever, and says that a restore is in progress |
| Leave out a field that it needs | Fails with "key 'sequence_offset' not found" |
| Start the value with an unterminated JSON string | Fails, and its parser prints that string: ours |

The last is a trick, but the only one that both stops the process and tells the operator why. Later versions need no
trick: they compare `min_format_version` in the same value.

Since this also stops old store nodes, they have to hold the version back. Each member of the placement map counts as
version 1 until it announces more. A node that announces and is then started with the old binary again does not hold it
back, and is refused after the rise.

Drafts and waiter keys are written at version 1 too. The old binary already reads entries that were never the head, and
ignores waiters. History links are not: an old collector would retry for ever on the history of a removed inode.

`test_upgrade.py` upgrades a cluster of the real old binary node by node while both mounts commit to one file, and finds
every acknowledged revision afterwards. Its paused old mount fails with the message above when it resumes.

## Version 3: only the previous release runs alongside

Running beside 307d16b needed a second behaviour in commits, renames, backups and task health, and a read of `format` in
every namespace update and contended commit. All of it is deleted, and so is the unterminated string, which is now only
read. The version rises to 2 unconditionally, and to 3 once everybody supports it.

Refusing to start while a process of version 1 is registered looked safer. But a killed one stays registered until
maintenance fences it, and a stopped store node stays in the placement map, so an offline upgrade could never begin.

Two faults came from steps that were separate:

- The filesystem's ID was written by one function and the version by another. A backup called only the second, which
  created `sparsefs-epoch` without an ID, and the first then saw the key and did nothing. After a later loss of etcd,
  running mounts answered ENOENT. The rise now writes both, and adds the ID to a cluster that was left without one.
- A client learns the version from its next transaction, so the mount that raised it still saw the old one. The rise now
  ends with a read. The first store node of a new cluster sets the version too, or the nodes would see version 1 for up
  to a second after the first mount.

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

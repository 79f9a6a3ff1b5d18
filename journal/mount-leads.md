# Suspected faults of names, locks and applications

Models that tested release 0.3.0 suspected these faults. Another ran one case of each on 0.4.0.

| Suspicion | Result |
|---|---|
| `seekdir` skips entries | [Reproduced and fixed](bugs/seekdir-skips-entries.md) |
| Two hosts both remove an open file | [Reproduced and fixed](bugs/two-hosts-unlink-one-open-file.md) |
| `link` beside a reader gives `ESTALE` | [Reproduced, open](bugs/link-beside-reader-gives-estale.md) |
| A lock holder commits after a crash of its mount | [Reproduced, fixed](bugs/crash-forgets-lost-lock.md) |
| The commit to a rotated and removed log replaces the new log | Reproduced. It is the documented rule for a file that has lost its name, and the new log's bytes stay in the history |
| A reader gets a mixture when a killed writer's changes are discarded | Reproduced for a reader that was open during the edit, which reads a changing file in any case |
| With `commit=fsync`, a killed second writer hides the first one's unsynced close | Not reproduced: the third writer's `fsync` gives `EIO` |
| An `O_APPEND \| O_DSYNC` write lands at an abandoned size | Not reproduced |
| A worker that predates a death fails in the restarted save | Not reproduced with a save that truncates |
| A killed SQLite writer with `synchronous=OFF` and a `PERSIST` journal leaves half a transaction | Not reproduced. No other host closed the journal late in this run |
| An unchecked close on a full store or a fenced host is published | Not reproduced: the rename gives `EIO`. Both have a test |
| The draft of an unsynced close times out on a slow store | Not reproduced: 24 first saves, whose uploads took 96 s together, were all published |
| `holders` fails for a replaced file that is still open | Not reproduced with a reader; a running executable was not tried |

These were not run again, since a fault with its own test covers them: [a lost lock grants a new one](bugs/lost-lock-grants-new-lock.md),
[an unlock after a discard](bugs/unlock-confirms-discarded-writes.md), [a false deadlock](bugs/false-deadlock-between-hosts.md),
[`shutil.move`](bugs/move-copies-empty-file-after-refused-rename.md), and [the mode of a recreated parent](bugs/restore-recreates-parent-without-mode-or-policy.md).

Not run: the race of a lookup with another thread's open; and the
time and memory that very deep or very many snapshots take.

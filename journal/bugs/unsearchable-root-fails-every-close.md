# A root that the mount's user may not search failed every close

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** A service user mounted another user's directory of mode 0700. If a thread other than the closer had
written, `close` gave `EIO`, and an exit left only a draft. The mount gave no warning.

**Cause.** The helper reaches a file through an alias in the root, and the kernel checks the helper's permission there.
It offers an unprivileged process no other way to that file.

**First fix.** A writable mount refused to start with such a root. A later `chmod` or `chown` of the root still had the effect.

| Option | Verdict |
|---|---|
| The helper keeps an `O_PATH` descriptor of a directory below the root | Any descriptor makes `umount` fail with `EBUSY`, and a restarted helper cannot open it again |
| Tell the helper that its user owns the root | The kernel has one inode for all callers, so the real owner would get `EACCES` at times |
| Tell the helper that everyone may search the root, and check other lookups in the mount | Chosen |

**Fix.** If the mount's user may not search the root, the helper's GETATTR gets a mode with all three search bits and no cache timeout. Every other
caller gets the true mode. The kernel ignores a reply that another one has overtaken, and that works both ways. The helper can be refused all the same,
so its request is repeated. And another user can pass the kernel's check, so `RootAccess` checks each lookup in such a root again. The kernel caches no
name, and so no lookup escapes that. The check at the start is gone.

**Cost.** In such a root, a caller other than uid 0 whose supplementary group or capability `/proc` hides from the mount gets `EACCES`. `statx` with
`AT_STATX_DONT_SYNC` can show the helper's mode. A read-only mount does none of this.

**Tests.** `tests/integration/faults/test_unsearchable_root.py`.

# A tree `restore` kept the mode of a replacement

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** A reader held a file, and another host renamed a clone with mode 0666 over it. On the reader's host `diff` printed nothing, and
`restore` succeeded and left that mode. If the replacement was a symlink or a directory, `diff` failed, and for a directory `restore --delete`
failed halfway.

**Cause.** The comparison took the contents from [the replacement](log-beside-reader-omits-revisions.md), and the type, mode and owner from the open file.

**Fix.** A file whose queries reach another inode than its `stat` counts as modified. The type comes from the listing, which is current. A
directory cannot be removed while the open file has its name, so `restore` refuses that before it changes anything.

**Cost.** `diff` and `restore` list each directory twice. A replacement that equals the snapshot is `modified` until the reader closes.

**Tests.** `tests/integration/maintenance/test_restore_beside_readers.py`.

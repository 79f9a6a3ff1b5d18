# A crash of the mount gave `EIO` for a file that had lost nothing

**Found by.** A model, as a cost of [the fix for forgotten stores](crash-forgets-stores-to-mapping.md). Release 0.3.0 does not have this fault.

**Symptom.** A file had an `O_RDWR` handle and cached pages at a crash. Its next `fsync` or rename gave `EIO`, although nothing was stored, or every
store was synced.

**Cause.** The mount cannot see a store, so it logs such a file as dirty.

**Fix.** After a crash the helper can see them: it invalidates the pages of each writable file, and the kernel then sends every dirty one. It notes the nodes
for which it has refused no WRITE, and the crashed process had none unanswered. The log names the nodes of a file that is only mapped, and the next process
drops its entry if all of those are clean.

**Cost.** One more line in the log at each commit of a mapped file. The error stays if there is no such evidence: after a stop, if the helper died too,
[if a write to the log has failed](full-data-directory-hides-lost-stores.md), or if a write through an old descriptor was refused meanwhile.

**Tests.** `tests/integration/faults/test_crashed_mappings.py`.

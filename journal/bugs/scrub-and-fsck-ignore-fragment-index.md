# The scrub and `fsck` ignored the fragment index

**Found by** a language model that tested release 0.5.0.

**Symptom.** One bit flipped in the index entry of a chunk on each of three nodes in turn. The scrub and `fsck` succeeded, and after a restart of the cluster the synced file gave `EIO`.

**Cause.** Only the start of a node read its `index` file, and it frees the record of a damaged entry.

**Fix.** The scrub and the `check` operation read each fragment's entry from the disk, and write a damaged one again from memory. If that fails, the fragment counts as damaged.

**Cost.** One more read of 4 KiB for each fragment that is scrubbed or checked.

**Test.** `test_damaged_index_entries_are_repaired_before_a_restart` and `test_fragments_that_fsck_accepts_survive_a_restart`.

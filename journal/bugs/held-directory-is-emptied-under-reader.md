# A held directory is emptied under its reader

**Found by** a language model that tested release 0.5.0.

**Symptom.** A reader held a directory while two edits were published. Collection then removed its files, and zarr took each `ENOENT` for a chunk of zeros.

**Cause.** Nothing told a collected tree from one whose files a user had removed.

**Fix.** Collection marks every directory of a replaced tree, waits 400 ms, and only then removes entries. Before a mount reports a listing or an absent name, it checks the mark in attributes
that are at most 200 ms old, and gives `ESTALE`. Once the directory itself is gone, the present inode of its [lineage](directory-edit-exposes-private-file-in-snapshot.md), or of that of a removed ancestor, shows that an edit has replaced it.

Not built: `ESTALE` for every directory that another host has removed, which would fail concurrent `rm -rf` calls; and a pin for each open directory, since a working directory sends no request.

**Cost.** Up to five more reads a second for a directory in which names are missed, and 400 ms for the collection of a replaced tree.

**Tests.** `test_held_directory_is_whole_or_stale` and `test_directory_that_was_removed_after_edits_is_not_stale`.

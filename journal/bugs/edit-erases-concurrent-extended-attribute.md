# An edit erased a concurrent extended attribute (fixed)

**Found by** a language model that tested release 0.5.0. It needed the edit to set another attribute.

The cause, the fix and the test are in [edit-from-source-drops-chmod](edit-from-source-drops-chmod.md).

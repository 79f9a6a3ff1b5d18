# The rebuild of a dead node can fill the store (open)

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** Four nodes with three copies were 78% full, and one was down for a minute. Repair filled the others,
a save of 8 MiB gave `ENOSPC`, and its request for space deleted every draft.

**Cause.** Repair stops only at a node that refuses puts, and keeps no reserve for the hosts.

**Fix.** None for the space. The manual now says how much to keep free.

**Not chosen, or left.** A reserve would leave confirmed data short of redundancy for the sake of new data, and the
saves would use it up. It was not built.

**Test.** `test_rebuild_leaves_space_for_a_small_save` in `tests/integration/faults/test_store_disks.py` is expected to
fail.

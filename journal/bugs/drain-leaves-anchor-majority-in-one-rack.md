# An undone drain left the anchor's majority in one rack

Found by a language model that tested release 0.5.0. On racks of 3 and 5 nodes, a drain in the small one took the anchor from 3+3 members to 7 for good. The loss of the large rack then stopped all commits.

**Cause.** The target was never below the present count, rounded up to an odd number.

**Fix.** With two racks, an even count stands for one less. An anchor that has already grown keeps its size.

**Test.** `MemberSelectionTest.ReturnsToTwoHalvesAfterADrainIsUndone`.

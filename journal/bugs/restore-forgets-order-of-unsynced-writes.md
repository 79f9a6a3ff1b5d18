# A metadata restore forgot the order of unsynced writes

**Found by.** A model that tested the system without having written it. No release has the fault.

**Symptom.** Two hosts appended to a new file with `commit=fsync`. After `recover --new-cluster`, a rename published one host's
part.

**Cause.** The keys are ordered by their creation, which a restore makes equal, and an equal key counted as the host's own.

**Fix.** Another host's key of equal age gives `EIO`. That includes one of a later writer that was killed.

**Test.** `RestoredKeyOfAnotherHostPreventsThePublication`.

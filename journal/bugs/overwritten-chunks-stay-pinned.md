# Overwritten chunks stayed pinned until the flush

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** `OverwritesWithoutAFlushReleaseTheirChunks` timed out in 3 of 98 runs on a loaded machine. Only space was
affected.

**Cause.** A fold reset the count of garbage although a layer that was still uploading shared the garbage's upload pin.
After a last write, no further fold released it.

**Fix.** The count stays until a fold finds no sealed layer with that pin. That costs a few more folds after each large
overwrite.

**Test.** The same unit test.

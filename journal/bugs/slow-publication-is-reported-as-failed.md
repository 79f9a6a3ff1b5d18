# A slow publication is reported as failed

**Found by** a language model that tested release 0.5.0.

**Symptom.** Rank 0's publication outlasted the group's timeout. Every rank raised `RuntimeError`, and the target had the edit.

**Cause, fix and tests.** As for [the death of a rank](distributed-edit-raises-after-publication.md).

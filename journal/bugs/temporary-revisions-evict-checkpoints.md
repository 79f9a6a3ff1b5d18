# The parts of a temporary file evicted checkpoints

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Each save built a temporary file by ten closes and renamed it. Retention kept six partial revisions, and
deleted the checkpoint before the last two.

**Cause.** Revisions ranked by when they were replaced, also if that was before their file got the name.

**Fix.** Such revisions rank last if they are unsynced and their file has a synced one. A file that was renamed to an unused name has no
record of when, so its parts rank as before.

**Failed attempt.** The first rule applied to files that were never synced too, and the model of histories rejected it. Their revisions may
be complete saves, as after `torch.save` and a rotation.

**Test.** `PartsOfATemporaryFileEvictNoRevisionThatHadTheName` in `metadata_test`.

# The parts of a temporary file evicted checkpoints

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Each save built a temporary file by ten closes and renamed it. Retention kept six partial revisions, and
deleted the checkpoint before the last two.

**Cause.** Revisions ranked by when they were replaced, also if that was before their file got the name.

**Open.** The manual said that retention keeps the revisions that had the name, and now states this rule.

**Failed attempts.** The first ranked every such revision last unless it was synced, and the model of histories rejected it. The second did so only
for a file that has a synced revision. A model that tested it showed that `mv latest previous` then deleted complete, unsynced saves and kept
older ones, so it was undone. Nothing that is stored tells such a save from a part.

**Why that is a limit.** Promise 1 makes each close a revision. Ten appends to `tmp` followed by `mv tmp model`, and ten complete saves of a growing `latest` followed by `mv latest previous`, send
equal requests but for the names. Retention should drop the first file's revisions and keep the second's. Remedy: keep the file open, build it under `sparsefs edit`, which adds one revision, or raise `keep_revisions`.

**Test.** `test_parts_of_a_temporary_file_evict_no_checkpoint`, an expected failure.

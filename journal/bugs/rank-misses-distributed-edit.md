# A rank misses the edit for a second

**Found by** a language model that tested release 0.5.0.

**Symptom.** Directly after `edit_distributed()`, `stat` on another host than rank 0 gave the old sizes, and `ENOENT` for a new file.

**Cause.** That mount had cached the target's name.

**Fix.** [The open after the publication](ranks-read-different-steps.md) reads the name again.

**Test.** `test_every_rank_sees_the_new_directory_at_once`.

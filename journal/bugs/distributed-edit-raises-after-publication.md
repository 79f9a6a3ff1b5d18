# `edit_distributed()` raises a plain error after its publication

**Found by** a language model that tested release 0.5.0.

**Symptom.** A rank died while rank 0 published. The others got gloo's `RuntimeError`, which the manual defined as "unchanged".

**Cause.** The error of the collective was passed on as it was.

**Fix.** From the publication on, it becomes `UnknownOutcomeError`. The collective before it can fail on one rank and succeed on rank 0, so both first write one key of the edit: either that
rank prevents the publication, or it too reports an unknown outcome.

**Tests.** `test_failure_of_the_group_is_an_unknown_outcome_once_the_edit_may_be_published` and `test_collective_that_fails_on_one_rank_gives_no_false_outcome`.

# An open beside two discards gave `ESTALE`

**Found by.** The history checker's `writers` workload, which a model wrote, in about one of 2,000 jobs.

**Symptom.** Beside a killed writer, another worker's open gave `ESTALE`, where the manual permits only `EIO`.

**Cause.** A discard replaces the kernel inode or its cache generation, and a concurrent open must be repeated. The kernel repeats
it once. A second discard in that time left the mount's request for a repetition as the result.

**Wrong guess.** That the open met a writer of another cache generation. The fault remained, and a log of the reasons showed the cause.

**Failed attempt.** The first fix only changed the error to `EIO`.

**Fix.** The repeated open [reserves its node ID](shell-lock-file-is-stale-with-commit-fsync.md), and succeeds.

**Cost.** A writer that opens in that race shares the page cache of the second discard's revoked handles. While one of them is open
with `O_RDWR`, a store to a mapping makes the writer's flush give `EIO`.

**Test.** `OpenSucceedsIfADiscardFollowsEachOfItsLookups`.

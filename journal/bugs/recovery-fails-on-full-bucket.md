# A recovery cannot run on a full bucket

**Found by** a language model that tested release 0.5.0.

**Symptom.** Jobs had filled the disk of a MinIO server when etcd was lost. Each recovery failed on the PUT of `anchor-probe`, and nothing can be collected before it.

**Cause.** A recovery must replace the anchor twice, and a bucket has no reserve.

**Open.** Enlarge the bucket first. An object that a recovery deletes to gain space might do, but running mounts can take that space first. That was not tried.

**Test.** `test_recovery_runs_on_a_full_bucket`, an expected failure.

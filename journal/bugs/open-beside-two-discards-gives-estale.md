# An open beside two discards gave `ESTALE`

**Found by.** The history checker's `writers` workload, which a model wrote, in about one of 2,000 jobs.

**Symptom.** Beside a killed writer, another worker's open gave `ESTALE`, where the manual permits only `EIO`.

**Cause.** A discard replaces the kernel inode or its cache generation, and a concurrent open must be repeated. The kernel repeats
it once. A second discard in that time left the mount's request for a repetition as the result.

**Wrong guess.** That the open met a writer of another cache generation. The fault remained, and a log of the reasons showed the cause.

**Fix.** A repeated writable open gives `EIO` in that race, as its handle would have if it had opened a moment earlier. It still fails.

**Test.** The checker's `errors` rule. No test forces the race.

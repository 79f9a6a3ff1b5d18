# A later truncation made an append replace the head

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With `conflict=append`, a process opened the log with `O_TRUNC` while the close of a logger was uploading.
That close replaced the head without another host's synced row.

**Cause.** A commit that includes a truncation to 0 may replace the head. The mount counted truncations that followed
the cut too.

**Fix.** Only a truncation within the commit counts. The close then gives `ESTALE` if the head has moved, because the
later change still keeps it from counting as an append.

**Test.** `test_truncation_during_the_upload_of_an_append_does_not_make_it_a_rewrite`.

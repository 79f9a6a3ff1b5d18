# An unrelated reader made a lock holder drop an update

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Two hosts incremented a counter under a lock file, and closed it before they unlocked. Another process had
the counter open on the second host, whose holder read the old value. Every call succeeded.

**Cause.** A host keeps the revision of an open file. The [rule for lock files](lost-lock-commits-guarded-file.md)
refused only commits that overlapped a grant.

**Fix.** A grant notes the commit that its holder last opened read-only under each of up to 4,096 names. A commit or a
rename gives `ESTALE` if another holder's head is newer than that, or than the base of an append. A save that reads
nothing still succeeds. While a host holds an exclusive lock, each read-only open now reads its caller's ancestors in
`/proc`; that time was not measured.

**Still open** if the holder overwrites the file and has opened it only for writing. Such an open cannot count as a
read, since HDF5 and the mode `w+` use it for a new save. A first version refused every edit in place, and so failed a
holder that overwrites all bytes.

**Test.** `test_holder_beside_an_unrelated_reader_keeps_the_previous_update`, and the expected failure
`test_holder_that_reads_and_empties_one_descriptor_keeps_the_previous_update`.

# The end of one LMDB reader failed the others

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** With readers on two hosts, the death of one gave `SIGBUS` to the others of its host, and `EIO` to the
rename of a directory above. A new reader could miss a synced transaction. With `conflict=refuse` an exit was enough,
and since the [refusal of overwrites](overwrite-drops-appended-rows.md) also with `conflict=append`.

**Cause.** Each reader stores to a mapping of `lock.mdb`. Its commit met the other host's and was refused, and the
discard revoked every mapping.

**Fix.** Each host rebuilds that table for itself, so its commit always replaces the head. At a death or an unsynced
close it is committed, like a journal of SQLite. No cost.

**Test.** `test_end_of_an_lmdb_reader_does_not_fail_the_others`.

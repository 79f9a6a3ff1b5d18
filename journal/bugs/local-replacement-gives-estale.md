# `chmod` gives `ESTALE` beside replacements on its host

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** While three processes kept renaming files over one name, about 1% of the `chmod` and `utime` calls on it gave
`ESTALE`.

**Cause.** By reading: the file is replaced between the lookup and the SETATTR, and the kernel repeats the call only once.

**Fix.** **Open; no fix was built.** To apply the change by name would bypass the kernel's check of the permissions.

**Test.** `test_chmod_succeeds_beside_local_replacements`.

# `chmod` gave `ESTALE` beside replacements on its host

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** While three processes kept renaming files over one name, about 1% of the `chmod` and `utime` calls on it gave
`ESTALE`.

**Cause.** The file was replaced between the lookup and the SETATTR, and the kernel repeats the call only once.

**Fix.** If the call's lookup found the file under its name, the change counts as made before the removal, and succeeds without being stored. A
local disk does the same.

**Rejected.** To apply the change by name would bypass the kernel's check of the permissions.

**Tests.** `test_attribute_change_succeeds_if_the_file_is_replaced_after_each_lookup`, `test_chmod_succeeds_beside_local_replacements`.

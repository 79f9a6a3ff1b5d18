# `link` gave `ESTALE` beside a reader of a replaced file

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** Another host had replaced the file that a local reader held.

**Cause.** The name resolves to the open file, whose inode is gone.

**Failed attempt.** The link took the replacement if the thread had just found the open file by name. But the lookups of the second path
replace that record. Without it, a link through `/proc/self/fd` sends the same request, and would get the wrong file.

**Fix.** `link(2)`, and `linkat` without flags, cannot reach a file through a descriptor. If `/proc` shows one of those, and only readers have opened the file, by one
name, the link goes to the file that has that name, as a rename does.

**Still open** with `AT_SYMLINK_FOLLOW` or a hidden call, which may name a descriptor, and if the replacement has another mode or owner, because the kernel has
applied `protected_hardlinks` to the old file. Beside a writer the error is right: the link would lack its writes.

**Tests.** `test_name_that_another_host_has_replaced_is_linked_beside_a_reader`, `test_link_of_an_open_file_does_not_take_its_replacement`, and
`test_replaced_name_is_linked_beside_a_reader_with_any_flags_and_mode`, an expected failure.

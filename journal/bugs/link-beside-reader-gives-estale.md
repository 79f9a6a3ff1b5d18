# `link` gives `ESTALE` beside a reader of a replaced file (open)

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** Another host had replaced the file that a local reader held.

**Cause.** The name resolves to the open file, whose inode is gone.

**Failed attempt.** The link took the replacement if the thread had just found the open file by name. But the lookups of the second path
replace that record. Without it, a link through `/proc/self/fd` sends the same request, and would get the wrong file.

**Second failed attempt.** If `/proc` showed a link by name, and only readers had the file open by one name, the link took the file with that name. A model that tested it
ran `ln backup kept` while another host removed the rotated `backup`, and `kept` became a link of the new `model` in 58 of 60 rounds. It was undone.

**Test.** `test_name_that_another_host_has_replaced_is_linked_beside_a_reader` in
`tests/integration/semantics/test_stale_descriptors.py`, an expected failure, as is
`test_replaced_name_is_linked_beside_a_reader_with_any_flags_and_mode`.

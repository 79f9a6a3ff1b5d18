# A host missed its own edit of a replaced file (fixed)

**Found by** a language model that tested release 0.5.0. Beside a reader of a file that another host had replaced, new opens on the editing host kept getting that file.

**Cause.** The publication looked for readers by the target's inode, and the name was held by the replaced one.

**Fix.** It also supersedes the open file that holds the name, unless that has a writer or a lock. It costs no request.

**Test.** `test_host_reads_its_edit_beside_a_reader_of_a_file_that_is_gone`.

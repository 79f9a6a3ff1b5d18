# An orphan's mapping fails the restarted job's read into its own mapping

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** A killed job leaves a worker that maps the checkpoint. Each restart maps the file again, and gets `EIO` from a read of an
`O_RDWR` or `O_DIRECT` descriptor into that mapping, for as long as the orphan lives. No data is lost.

**Cause.** The mount also writes such a read to the mapped file, which it finds by the inode number in `/proc/TID/maps`. That names both
cache generations.

**Fix.** If the number is ambiguous, the mount stores the bytes through the caller's own mapping with `process_vm_writev`, and reads them back.
They reach exactly the page cache that the caller has mapped. The same fault, and the fix, apply to two open revisions under `visibility=open`.

**Rejected.** Always choosing the usable generation would put an orphan's reads into the next save. Choosing it for the process that opened
a usable handle does the same to an orphan that reopens the file. Either turns an error into a wrong byte.

**Test.** `test_read_into_a_mapping_succeeds_beside_the_mapping_of_an_orphan`, `test_read_into_a_mapping_reaches_its_own_revision_with_open_visibility`.

# A handle that followed a published draft kept the size 0

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** With `commit=fsync`, an `fsync` or a rename published the draft of a file that was open again. `sendfile` then copied nothing, and an `RWF_APPEND`
write overwrote the first bytes.

**Cause.** The publication only invalidated the attributes. Those calls use the kernel's size with no request.

**Fix.** The helper refreshes that size. Its first lookup of a file needs the lock of the root directory, which the rename may hold, so the open of an empty file with
`commit=fsync` has it look the file up.

**Failed attempt.** A store notification of the last byte, which needs no lock. A model that tested it showed that the publication then waited for the store, and that a late
notification overwrote a byte of the next save, or made it append after 8 MiB of zeros.

**Cost.** That open takes two or three more requests to the mount; they were not timed. It waits 2 s while a slow rename locks the root directory. If the kernel has evicted the helper's name, a rename in the root directory
waits 2 s, and the size follows just after it.

**Tests.** `test_open_reader_gets_the_size_of_a_published_draft`, `test_publication_under_a_reader_does_not_wait_for_the_store`.

# A handle that followed a published draft kept the size 0

**Found by** a model that tested 0.4.0 before its release.

**Symptom.** With `commit=fsync`, an `fsync` or a rename published the draft of a file that was open again. `sendfile` then copied nothing, and an `RWF_APPEND`
write overwrote the first bytes.

**Cause.** The publication only invalidated the attributes. Those calls use the kernel's size with no request.

**Fix.** It raises that size by a store notification, as an append does. A lookup by the helper would wait for the lock of the root directory, which the rename may
hold. It is only the fallback if the last byte cannot be read.

**Cost.** Such a publication reads one block.

**Test.** `test_open_reader_gets_the_size_of_a_published_draft`.

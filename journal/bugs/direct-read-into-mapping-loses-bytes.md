# A direct read of another filesystem into a mapping loses its bytes

**Open.** A known limit of 0.3.0.

**Symptom.** A direct read from another mount fills a shared mapping while the mapped file is resized. The read and the `msync` succeed, and the
file lacks the bytes.

**Cause.** The read pins its pages, and the kernel [drops them from the file](../page-cache-coherence.md#reading-into-a-mapping) all the same.
The mount gets no request for the read, so it can neither copy the bytes nor give an error.

**Tried.** A page-cache handle for the mapped file, by `O_DSYNC`. The resize loses the bytes as before.

**With a [backing mount](../stacked-mounts.md#coherence)** a resize drops only the pages that it removes, and the last one. The bytes can still be lost if a process maps the
file through an `O_RDWR` descriptor meanwhile, or writes to the same page.

**Tests.** `test_direct_read_of_another_filesystem_into_a_mapping_survives_a_resize`, an expected failure with one mount, and
`test_asynchronous_direct_read_into_a_mapping_survives_a_resize`.

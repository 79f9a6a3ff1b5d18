# An `O_DSYNC` descriptor appends after `F_SETFL` has cleared `O_APPEND` (a limit of the kernel)

**Found by** a language model that compared unusual calls on [two stacked mounts](../stacked-mounts.md) with release 0.4.0, which writes at the given offset.

**Symptom.** A program opens a file with `O_APPEND` and `O_DSYNC` or `O_SYNC`, clears `O_APPEND` with `fcntl`, and writes at an offset. The bytes are appended, with no error.
Linux 6.12.124 and 7.3 both do so.

**Cause.** Such a handle writes through FUSE passthrough. The kernel opens the backing file with the flags of the `open`, and `F_SETFL` changes only those of the outer file.
It sends no request, and the WRITE is that of any append. A direct handle would obey the flag, but gets no FSYNC after its writes.

**Remedy.** Open the file again without `O_APPEND`, pass `RWF_NOAPPEND` to `pwritev2`, or set `mount.passthrough = false`.

**Test.** `test_synchronous_descriptor_stops_appending_when_its_flag_is_cleared`, an expected failure.

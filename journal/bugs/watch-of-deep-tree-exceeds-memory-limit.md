# The watch of a deep tree exceeds its memory limit

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** One watch of 2,000 nested directories with long names took 1.5 GiB, against 256 MiB for all watches.

**Cause.** Each entry counted as 400 bytes, and only after the read, which held several copies of each path.

**Fix.** A read reserves each path and event as it adds them, and fails with `EFBIG` at the limit. It keeps no further copies.

**Test.** `test_tree_with_long_paths_is_refused`.

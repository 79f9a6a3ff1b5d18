# A damaged version field on S3 stops `fsck` and `gc`

A language model found this, on real processes. It is open.

## How it showed

One bit of the version in a tree node's object flipped, from 1 to 3. `fsck` printed only a chunk ID, and `gc` deleted
nothing. With the bit in the magic number, `fsck` named the file, and `gc` spared only the older chunks.

## Cause

`decode_object_range` returns `kUnsupported` for any higher version, a field that no checksum covers. Neither
`S3Store::verify` nor `is_loss` takes that for damage.

## Test

`test_fsck_names_the_file_whose_object_has_a_damaged_version` in `tests/integration/faults/test_store_checks.py`, a strict `xfail`.

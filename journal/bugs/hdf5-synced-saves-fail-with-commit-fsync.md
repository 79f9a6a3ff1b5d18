# Every second synced HDF5 save failed with `commit=fsync`

**Found by.** A model that tested the system without having written it. Release 0.3.0 does not have this fault.

**Symptom.** A process repeated open, write, `fsync` and close with h5py. Every second `fsync` gave `EIO`.

**Cause.** HDF5's close rewrites a flag of the superblock after the `fsync`. That write is discarded, which the
process's [next `fsync` reports](reopened-fsync-omits-closed-changes.md).

**Fix.** A discard of up to 16 ranges that were written between an `fsync` and the close records them. The next `fsync`
gives no error if its own writes cover them. No cost.

**Wrong guess.** That the close rewrites equal bytes, so that a comparison would do. `strace` showed the flag.

**Test.** `test_hdf5_job_that_syncs_each_save_gets_no_error`,
`test_fsync_reports_a_write_after_an_earlier_fsync_unless_it_is_overwritten`.

# One blocked process fails the lookups of unrelated files

A known limit of 0.3.0, listed by a model that had not written the release.

**Symptom.** While any process held its mmap lock, an `open` or `stat` of a file that was only mapped here, and had a newer head, waited
30 s and gave `EIO`.

**Cause.** One thread read the mappings of every process in turn, to find out whether the file was still open.

**Fix.** Each process has its own timeout of 0.5 s, and is skipped until that read returns. Its descriptors are still read. The lookup goes
on if some process has a descriptor or a shared mapping, or a private one while the file has no `O_RDWR` handle: a further mapping would
not change the result then. Otherwise it repeats the scan, and also ends at the file's release.

**Limits.** `EIO` remains if the result depends on the blocked process, and if a process in an `exec` blocks the read of its descriptors.

**Tests.** `test_job_that_blocks_its_mappings_in_proc_delays_no_lookup_of_another_file`, in a guest, and
`CloseDetectorTest.BlockedProcessFailsOnlyTheLookupThatDependsOnIt`.

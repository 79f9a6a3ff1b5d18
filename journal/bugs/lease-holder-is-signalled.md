# The flush of a mapped file breaks its caller's write lease

**Open.** Found by a model that tested the page cache fixes without having written them. Release 0.3.0 did not have it.

**Symptom.** A process with `F_SETLEASE F_WRLCK` and a shared mapping called `fsync`. It blocked for 45 s, and ended by `SIGIO`.

**Cause.** The helper opens the file to [wait for write faults](mapping-store-is-missed.md), which breaks the lease.

**Partly fixed.** The open has `O_NONBLOCK`, so the flush invalidates the pages and goes on at once. The holder still gets its signal. Finding the
lease first needs `/proc/locks`, whose read stalls every lock call of the machine. The fix that causes this stays, because lost stores are worse.

**Test.** `test_fsync_of_a_mapped_file_keeps_the_write_lease_of_its_caller`, an expected failure.

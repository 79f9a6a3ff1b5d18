# In an outage, a killed writer waits for another process's page read

**Found by** a language model that tested release 0.5.0 without having written it. It is **open**.

**Symptom.** One process waits for a cold page, and another writes to that page and is killed. It stays in state D until the store returns or the read times out.

**Cause.** The write's thread drops or updates that page, and waits in the kernel for its lock. No stop token applies there.

| Considered | Why not |
|---|---|
| Fail the page read | The mount cannot tell read-ahead, which the kernel repeats, from a read whose caller would get `EIO` |
| Finish the write on another thread | The reply releases the inode lock, on which the change of the kernel's size relies. A discard and a handover would have to wait for that thread |

**Test.** `test_killed_writer_does_not_wait_for_the_page_read_of_another_process`, an expected failure.

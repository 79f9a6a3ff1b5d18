# A follower read zeros when its log shrank

**Found by** a language model that tested release 0.5.0 without having written it. The same fault beside a discard was found with the fix.

**Symptom.** About one truncation in 50 to 300 gave a reader zeros that nobody had written.

**Cause.** The file shrinks before the kernel's size does. A page read in between gets a short reply, and the kernel pads it with zeros that lie within its size.

**Fix.** From the start of a truncation or a discard, a short page read waits until the kernel has the smaller size. The kernel lowers that before it waits for the page. A discard now
lowers the size before it drops the pages. After `mount.io_timeout` the read gives `EIO`.

**Rejected.** Lowering the kernel's size first works only for a truncation with passthrough. With one mount the kernel does it after the reply.

**Cost.** With one mount, such a read waits for the commit of a `truncate`, and each read of the last page asks the helper for the size, from a truncation until the next extension.

**Tests.** `test_read_during_the_commit_of_a_truncation_gets_no_zeros`, and two races: `test_followers_of_a_log_read_no_zeros_beside_truncations` and `test_followers_read_no_zeros_beside_discards`.

# A write that waited during a close was discarded with no error

**Found by** a model that tested release 0.3.0 without having written it.

**Symptom.** One process's write waited for staging space while another closed the file. A third one's close later failed, which discarded
that acknowledged write. Its handle stayed usable, and its `fsync` succeeded.

**Cause.** The write was recorded in the generation that the first close settled, although that close's cut lacked it.

**Fix.** That of [the write which outlived a discard](running-write-survives-discard.md). A change is also recorded once more at its end if a
flush has begun meanwhile.

**Test.** `test_write_that_waited_during_a_close_is_not_discarded_without_an_error`.

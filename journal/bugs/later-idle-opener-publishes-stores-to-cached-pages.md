# An idle opener published stores to pages that a reader had cached

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** An `O_RDWR` open and close committed half of another process's mapped edit.

**Cause.** The [rule for idle openers](idle-opener-publishes-mapped-half-edit.md) knew that the editor's handle was mapped only from a page fault, and a reader had filled its pages.

**Fix.** A mapping that `/proc` shows at that reader's page read counts too, if its process has opened only one `O_RDWR` handle.

**The limit.** Those checks end at a handle's first `write`, so the fault remains for an editor that wrote before it mapped the file, and has no page fault
(`test_close_by_an_idle_opener_does_not_publish_cached_stores_of_an_earlier_writer`, an expected failure).
A correct program [sends the same requests](idle-opener-publishes-mapped-half-edit.md#the-limit).

**Test.** `test_close_by_a_later_idle_opener_does_not_publish_stores_to_pages_that_a_reader_cached`.

# `mv` into a `commit=fsync` directory lost the file

**Found by** a language model that tried release 0.4.0 as a new user.

**Symptom.** `mv` from another filesystem exited with 0 and removed its source. The target was empty, and in a full store its draft was dropped too.

**Cause.** The close returned before its draft was stored, and only a rename or an `fsync` published a new file.

**Fix.** A close stores its draft or fails, and the last one publishes a [first save](../first-saves.md). An unpublished file gives `EIO` to a read.

**Tests.** `tests/integration/semantics/test_first_saves.py`.

# With conflict=append, an edit dropped a slice (fixed)

**Found by** a language model that tested release 0.5.0. Two hosts opened one working copy with `O_TRUNC`. Both closes and the edit succeeded, and the first slice was zeros.

**Cause.** A working copy keeps that policy, under which a truncating commit replaces a moved head.

**Fix.** In an edit, such a commit is refused, as under every other policy. It costs nothing.

**Test.** `test_second_truncating_host_fails_the_edit_with_conflict_append`.

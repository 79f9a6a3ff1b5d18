# Two hosts that have a file open both succeed in `unlink` (open)

**Found by.** A model that tested release 0.3.0 suspected it, and another reproduced it.

**Symptom.** A queue whose workers open a job and then claim it by `unlink` would run it twice.

**Cause.** An open file keeps its name on its host, so the second `unlink` removes only that.

**Fix.** The second `unlink` gives `ENOENT`, as on a local disk, and the host drops the name. So a plain `rm` of such a name now fails;
`rm -f` does not.

**Test.** `test_only_one_of_two_hosts_removes_a_file_that_both_have_open`.

# A diff of a working copy aborts the mount

**Found by** a language model that tested release 0.5.0.

**Symptom.** Any user's `sparsefs diff` or `restore` on the working copy of a directory ended the mount, with all its unsynced writes.

**Cause.** `get_published_policy()` read the attribute of a working copy as a policy. On a regular file it holds numbers, so the JSON library threw, and nothing caught that.

**Fix.** The function decodes the attribute only for a directory, through `decode_json()`. `ControlQueries::answer_query()` turns any other exception into an error, and refuses a query
of more than 16 levels, which the library would copy by recursion. The fix uncovered that `diff` took two files of one working copy for equal, because they share a sequence; it now compares the inode too.

**Tests.** `tests/integration/edits/test_extreme_requests.py`.

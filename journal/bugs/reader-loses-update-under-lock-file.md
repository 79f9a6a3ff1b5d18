# An unrelated reader made a lock holder drop an update

**Found by.** A model that tested the system without having written it. Release 0.3.0 has the fault too.

**Symptom.** Two hosts incremented a counter under a lock file, and closed it before they unlocked. Another process had
the counter open on the second host, whose holder read the old value. Every call succeeded.

**Cause.** A host keeps the revision of an open file. The [rule for lock files](lost-lock-commits-guarded-file.md)
refused only commits that overlapped a grant.

**Fix.** An append to a base that lacks another holder's commit gives `ESTALE`. A grant also notes the commit that its holder last opened
read-only under each of up to 4,096 names, and so protects a commit that arrives after the grant and that read. While a host holds an exclusive
lock, each read-only open now reads its caller's ancestors in `/proc`; that time was not measured.

**Limit,** for an overwrite or a rename. Promise 3 keeps the host at the old revision while the unrelated reader has the file open, so the holder must read old bytes. Only its save could
fail, and two programs send equal requests there: lock, open and read the file, write a temporary file, rename it over the file, unlock.

| Program | Needs |
|---|---|
| A counter, whose new value derives from the read | `ESTALE` |
| `flock LOCK rsync --no-whole-file SOURCE FILE`, which reads only to find equal blocks | Success, as the last commit (promise 4). Its result is right for any old revision |

Lock the data file itself, or set `visibility=open`.

**Failed attempts.** To refuse every edit of an old base failed a holder that overwrites all bytes. To refuse a holder that has read the old
revision failed `flock LOCK rsync SOURCE FILE` for as long as a server had the file open, as a model that tested it showed. Those calls equal a
counter's, and work in 0.3.0.

**Tests.** `test_next_holder_that_has_read_through_another_open_keeps_a_late_commit`, and
`test_holder_beside_an_unrelated_reader_keeps_the_previous_update`, which is an expected failure except for an append.
The append's `ESTALE` has the expected failure `test_holder_beside_an_unrelated_reader_can_append`.
`test_holder_beside_an_unrelated_reader_may_rewrite_a_file_that_it_has_not_read` guards against the first failed attempt.

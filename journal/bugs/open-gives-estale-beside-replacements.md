# An open gave ESTALE beside replacements

Found in 0.3.0 by a model that tested the release without having written it.

**Symptom.** Several processes read a file that another host kept replacing by rename. About one open in 1,500 gave
`ESTALE`.

**Cause.** The kernel repeats an open once, and that lookup pins the head. It dropped the pin if it returned another
node: that of a local reader, or of a later lookup. If that file was gone by the OPEN, the open failed again.

**Fix.** A repeated read-only open then reads the file's last revision from the history of its name. The first attempt
covered only the reader's node, and did not follow a history that passed on again; a trace showed both.

**Still open.** An open for writing can give `ESTALE` in this race. In six runs, 3 of 30,000 read-only opens still did,
all about 40 s after the cluster's start. The cause was not traced; collection may have trimmed the revision. A retry
works.

**Tests.** `RepeatedOpenSucceedsIfTheReaderOfAReplacedFileClosesAfterItsLookup` in `vfs_test`, and the expected failures
`test_open_for_writing_succeeds_beside_replacements_and_readers`, which showed the fault in none of 4 runs, and
`test_preempted_open_for_writing_succeeds_beside_replacements_and_a_reader`, which did in 2 of 4.

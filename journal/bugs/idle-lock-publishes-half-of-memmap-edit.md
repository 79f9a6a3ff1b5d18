# `flock FILE true` published half of a mapped edit

**Found by** a model that tested 0.4.0 before its release. Release 0.3.0 has it too.

**Symptom.** An idle lock committed the stores of a living `numpy.memmap` over a synced file. It also did so for a mapping whose pages a reader had cached.

**Cause.** A mapper that had closed one descriptor did not count as an editor. And a lock wrote earlier stores back only if the mapped handle had read a page, so the others seemed
to be made under the lock.

**Fix for cached pages.** A first write lock writes them back beside any other `O_RDWR` handle. A holder in which `/proc` shows a writable mapping is never idle.

**Failed attempt; open for `numpy.memmap`.** Counting a closed process that still had a descriptor or a mapping as an editor was undone. A model that tested it showed
that unlocks then omitted the changes that a forked worker or a shell had made under the lock, and an update was lost
(`test_unlock_commits_the_stores_of_its_holder_to_an_inherited_mapping`, `test_unlock_by_a_shell_commits_its_writes_with_commit_fsync`).

**Limit: equal requests.** A store to a mapping names no process, and `numpy.memmap` has closed a descriptor. In both programs a worker maps the file and stores to it, and then another
process locks and unlocks the file.

| Program | Needs at the unlock |
|---|---|
| The worker is halfway, and the other process is `flock FILE true` | No commit |
| The worker has finished and told its parent through a pipe, and the parent's unlock is the flush that publishes the result | A commit, before the next holder reads |

For a writer that uses `write` and has closed nothing, the mount chooses the first, and that writer's own close commits later. A mapper that has closed may send no further request while it lives.
Two simpler rules were also built: one omitted writes from an unlock, and one published more half edits. Let the editor take the lock, or use `sparsefs edit`.

**Test.** `test_idle_holder_does_not_publish_the_stores_of_a_living_mapper`, whose `memmap` cases are expected failures.

**Check of the proof.** A language model that had not written it rejected it, so this stays an open fault: the working programs that it cites change the file under the lock, and an idle lock does not. Untried: an unlock that commits nothing if no change arrived under the lock. The pair with stores before the lock is equal, but has no test.

**That pair now has tests,** so this is a limit. In `test_unlock_publishes_the_finished_stores_of_a_living_worker` and `test_unlock_publishes_the_finished_writes_of_a_worker_that_closed_a_duplicate`, no change arrives
under the lock, and the unlock must commit. Their calls are those of the expected failures, with other bytes. The untried rule was therefore not built: it would drop those commits with no error.
A third model compared the calls of both pairs, and accepted the proof.

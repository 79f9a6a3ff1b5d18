# The test harness killed processes that had reused a PID

**Found by** a language model, after several others that shared one machine had seen store nodes, mounts, etcd members and `model_test` end by `SIGKILL` with no log line.

**Cause.** The teardown of `testbed` killed each child process, twice. Those children come from a fork server, which reaps them, and `multiprocessing` sends the signal unless it has polled the exit before.
With 32,768 PIDs and 20,000 threads, a freed PID is soon that of some thread, and `kill` on a thread's ID ends its process. The senders of the observed signals were not traced.

**Fix.** The teardown first polls the child.

**Cost.** None.

**Test.** `test_teardown_sends_no_signal_to_a_child_that_has_exited`.

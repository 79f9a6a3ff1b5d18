# The supervisors replace an etcd leader that is only loaded

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** While [watchers overloaded etcd](watchers-overload-etcd.md), its leader changed at least five times, and each election added to the stall.

On one machine, 100 clients that sort 10,000 keys on a leader with two cores had it replaced as "pausing" within 40 s. With the fix it stayed (one run each).

**Cause.** The supervisors judged the leader by its latency alone. Clients prefer the leader, so under overload every leader looks as if it paused.

**Fix.** After a slow reply, a supervisor reads the leader's CPU time from its metrics. A leader that uses 0.75 cores or more is left to etcd for 10 s, and so is its successor. One that refuses connections is replaced at once, as before.

**Cost.** A leader that is loaded, has answered late and then freezes costs etcd's election timeout, not 0.8 s. The measurement takes two replies, so the start of a sudden overload can still cause one election.

**Tests.** `load_detector_test.cc`.

# Steady opens stop the heartbeats and the unpinning of a host

**Found by** a language model that tested release 0.5.0 without having written it.

**Symptom.** With 1,000 opens a second, 5 ms from etcd, a mount sent a heartbeat every 30 s and deleted almost no pin. With `fence_timeout=20s` it was fenced.

**Cause.** One thread did both jobs. `resolve_pins` ran until no pin was unresolved, and so used up the deadline of the deletions. Those began again at the first key after each timeout.

**Fix.** Heartbeats have their own thread. A resolution covers the pins that existed at its start. Each batch of deletions counts by itself, and has a deadline apart from the resolution.

**Cost.** One more thread in each process with a session.

**Tests.** `pin_backlog_test.cc`.

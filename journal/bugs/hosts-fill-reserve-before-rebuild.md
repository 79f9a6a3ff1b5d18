# The hosts filled the rebuild reserve before the rebuild

**Found by** a language model that tested release 0.5.0.

**Symptom.** Three seconds after one of seven nearly full nodes was killed, the others reserved nothing. A host saved 62 MiB, and repair then rebuilt no fragment.

**Cause.** A node released its part of the reserve as soon as it was on the down list, long before its rebuild.

**Fix.** Its last used bytes stay reserved, less what the other nodes report in their heartbeats as rebuilt. So the progress of a rebuild takes no space from the hosts.
That count alone never reached 0, because garbage is not rebuilt, and a save that had fitted before failed. So the end of the repair pass releases the rest.
With no margin, one run in about 45 ended a fragment short, so an eighth is added.
A maintenance process that starts while the node is down does not know those bytes, and reserves nothing for it.

**Cost.** The hosts no longer gain that space while a node is down. What is rebuilt on nodes of release 0.5.0 counts only at the end of the pass.

**Test.** `test_hosts_leave_the_space_for_a_pending_rebuild`.

# `deploy` accepted mistyped machine lists

**Found by.** A language model that tested release 0.4.0 without having written it.

**Symptom.** Nine lists gave another cluster than was meant, with no message: a rack with a space or in two cases, a host in two cases, a network prefix, an address with
leading zeros or an octet of 256, overlapping ranges of mounts, and two metadata machines.

**Fix.** Eight are refused, with the element. An even number of metadata machines gives a warning, because a cluster that grows passes through it.
Overlapping elements stay valid for store nodes, where they mean a second disk.

**Test.** `test_mistyped_host_list_is_refused` in `tests/integration/cli/test_deployment.py`.

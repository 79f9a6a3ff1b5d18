# A slow collection in a full store gives the wrong error, or an early one

**Open.** Language models found both faults, which release 0.5.0 has too. The first made `test_hosts_leave_the_space_for_a_pending_rebuild` fail in about one run of 40.

| Symptom | Cause, from reading |
|---|---|
| If a collection outlasts `mount.io_timeout`, a close gives `EIO` and not `ENOSPC` | The refused put waits for up to two collections before it reports anything, and the flush times out first |
| If a small save's data fits and its tree node does not, the close gives `ENOSPC` after 5 s, although a collection frees space after 8 s | The put of the predicted tree expires and counts as a vain request for space, so the flush makes none |

**A failed attempt** at the first limited each put's wait to two thirds of the timeout. That also cut the waits of tree puts and of the log, which nothing repeats: with a timeout of 12 s and space after 10 s,
a truncation and a rename failed. It was undone. Limiting only the uploader's puts is untried.

**Tests.** `test_slow_collections.py` forces both. The test of the reserve now goes on saving after an `EIO`, until it gets `ENOSPC`.

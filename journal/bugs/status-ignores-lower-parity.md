# `status` accepted chunks with fewer parity fragments than m

**Found by.** A model that tested release 0.3.0 without having written it.

**How it showed.** A cluster grew from two store nodes to six, so its code went from 1+1 to 4+2. `status` and `fsck`
succeeded, two disks were replaced, and a synced file was unreadable.

**Cause.** Each chunk was compared only with its own layout, while `status` printed the code of the config file. Repair
converted only chunks of the same m.

**Fix.** A node's summary flags fragments whose m is below the requested one, so the scan lists them. `status` and
`fsck` fail while a chunk tolerates fewer than m losses. Repair converts such chunks; a larger m already superseded a
smaller one in the order of schemes.

**Not chosen, or left.** Counting a conversion as a rebuild would exempt it from the time limit of a pass, so that one
pass could take days; it counts as a move. A node of 0.3.0 sets no flag, so `status` sees only the chunks of which an
upgraded node has a fragment.

**The upgrade.** A model that tested this fix found that the rolling upgrade of a grown cluster stopped: `status` failed
after the first store node, and said to take none down, while only upgraded nodes convert. `status` still fails, because
its success permits m losses. Its message and the manual now say to go on, one node at a time.

**Cost.** Raising m now rewrites all stored data, at repair's rate, and `status` fails until that has ended. Its
duration was not measured.

**Test.** `test_chunks_with_fewer_parity_fragments_fail_status_and_fsck_until_they_are_converted` in
`tests/integration/faults/test_code_changes.py`.

# A drain that could never end was accepted

**Found by.** A model that read release 0.3.0 suspected it, and another reproduced it.

**Symptom.** After a change from 4+2 to 1+2 on six nodes, a draining node kept its fragments for good.

**Cause.** The command checked only the configured code, and repair converts no chunk to a smaller one.

**Fix.** The node's index summary flags a chunk that needs every active node, and the command then refuses. A node that does not answer, or
runs release 0.3.0, is drained unchecked.

**Test.** `test_drain_is_refused_while_stored_chunks_need_every_node` in
`tests/integration/faults/test_code_changes.py`.

# A lock request that a proxy repeated left the file locked

**Found by.** A model that tested release 0.3.0 without having written it.

**Symptom.** A proxy in front of etcd sent a second copy of a lock's transaction just after the unlock. The copy created
the key again, and other hosts could not lock the file for as long as the first host used any lock.

**Cause.** The transaction is conditional on the holder's heartbeat, so a copy can apply only until the next one. The
host deleted a key again after that heartbeat only if its own client had resent the request.

**Fix.** Every key is deleted again after the next heartbeat, also one whose transaction failed. That removes the two
flags that tracked resends.

**Cost.** A host that has released or tried a lock sends one more heartbeat and one batch of deletions in its next
background pass, once a second. Not measured.

**Test.** `ClusterLocksTest.CopyThatAProxySendsAfterTheReleaseLeavesNoKey`.

# Opens missed a lock holder's writes from its second round on

**Found by** a model that tested a fix. [That fix's account](open-misses-lock-holders-writes.md) has the symptom, the cause and the outcome.

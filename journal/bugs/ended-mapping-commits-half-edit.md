# An ended mapping let the late release of its lock commit half of the next edit; fixed for read-only descriptors

**Found by** a model that tested a fix. [That fix's account](late-lock-release-hits-next-edit.md) has the symptom, the cause and the outcome.

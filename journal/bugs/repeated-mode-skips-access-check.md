# A mode that returned to an earlier value skipped the access check

**Found by** a model that tested a fix. [That fix's account](capable-reader-gets-eacces-after-chmod.md) has the symptom, the cause and the outcome.

# A stop cancelled the `close` error of an earlier kill

**Found by** a model that tested a fix. [That fix's account](stop-takes-every-process-for-restarted.md) has the symptom, the cause and the outcome.

# A complete rerun after a stop gets one `EIO` (open)

**Found by** a model that tested a fix. [That fix's account](stop-takes-every-process-for-restarted.md) has the symptom, the cause and the outcome.

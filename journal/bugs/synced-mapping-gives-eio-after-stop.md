# A synced mapping gives one `EIO` after a stop (open)

**Found by** a model that tested a fix. [That fix's account](stop-takes-every-process-for-restarted.md) has the symptom, the cause and the outcome.

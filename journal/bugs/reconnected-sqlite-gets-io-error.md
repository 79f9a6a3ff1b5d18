# With `commit=fsync`, SQLite gets an I/O error after a stop of the mount (open)

**Found by** a model that tested a fix. [That fix's account](stop-takes-every-process-for-restarted.md) has the symptom, the cause and the outcome.

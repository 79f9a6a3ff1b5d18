# A cached read under a lock let its late release commit half of the next edit

**Found by** a model that tested a fix. [That fix's account](late-lock-release-hits-next-edit.md) has the symptom, the cause and the outcome.

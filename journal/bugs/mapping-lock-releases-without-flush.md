# The end of a mapping released its lock without a flush

**Found by** a model that tested a fix. [That fix's account](late-lock-release-hits-next-edit.md) has the symptom, the cause and the outcome.

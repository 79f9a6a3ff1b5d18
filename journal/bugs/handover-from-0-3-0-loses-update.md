# A lock that a mapping kept under 0.3.0 ends without a flush (open)

**Found by** a model that tested a fix. [That fix's account](late-lock-release-hits-next-edit.md) has the symptom, the cause and the outcome.

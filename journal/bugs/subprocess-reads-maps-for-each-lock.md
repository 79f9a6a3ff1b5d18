# A subprocess reads its mappings once for each lock of its parent (a cost)

**Found by** a model that tested a fix. [That fix's account](late-lock-release-hits-next-edit.md) has the symptom, the cause and the outcome.

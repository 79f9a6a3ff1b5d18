# A handover accepted an outdated copy that refused puts

**Found by** a model that tested a fix. [That fix's account](handover-commits-uploads-of-left-prefix.md) has the symptom, the cause and the outcome.
